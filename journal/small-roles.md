# Small trusted roles

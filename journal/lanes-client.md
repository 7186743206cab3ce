# Two lanes in the client

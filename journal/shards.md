# Models larger than a node's memory

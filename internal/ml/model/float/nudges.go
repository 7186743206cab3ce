package float

var nudges = map[string]map[int]int{}

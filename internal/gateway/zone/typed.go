package zone

// BeginsWithHost reports whether some words that a person has typed begin with a host and a type. A first word that could be a TTL, a class
// or a type is not taken for a host.
func BeginsWithHost(words []string) bool {
	return len(words) > 1 && typeIndex(words) == 0 && typeNumber(words[0]) == 0 && typeNumber(words[1]) != 0
}

package ruling

import "fmt"

func nameOf[T ~uint8](value T, names ...string) string {
	if int(value) >= len(names) {
		return "unknown"
	}
	return names[value]
}

func parseName[T interface {
	~uint8
	fmt.Stringer
}](value *T, last T, text []byte) error {
	for candidate := T(0); candidate <= last; candidate++ {
		if candidate.String() == string(text) {
			*value = candidate
			return nil
		}
	}
	return fmt.Errorf("unknown name %q", text)
}

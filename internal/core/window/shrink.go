package window

// shrink returns a list that has shrunk or grown without most of its spare room. A
// Buffer is seldom busy and lasts for days, so that room would be much of its size.
func shrink[T any](list []T) []T {
	// An eighth is the most that the allocator rounds up, short lists apart.
	if len(list) > 0 && cap(list)-len(list) <= len(list)/8+1 {
		return list
	}
	return append([]T(nil), list...)
}

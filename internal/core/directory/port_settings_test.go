package directory

import (
	"slices"
	"testing"
)

func TestWhichStartHasLostItsPortSettings(t *testing.T) {
	tls, founders := []string{"tls"}, []uint64{1, 2, 3}
	earlier := PortsByNode{1: {Node: 1, Store: 1, Founders: founders, Names: tls}, 2: {Node: 2, Store: 1, Founders: founders, lost: tls}}
	for name, c := range map[string]struct {
		now  PortSettings
		lost []string
	}{
		"a change on the same disk": {PortSettings{Node: 1, Store: 1}, nil},
		"a new disk":                {PortSettings{Node: 1, Store: 2}, tls},
		"its second start":          {PortSettings{Node: 2, Store: 1}, tls},
		"its own replacement":       {PortSettings{Node: 2, Store: 2}, tls},
		"one that was mended":       {PortSettings{Node: 2, Store: 1, Names: tls}, nil},
		"one that drops it":         {PortSettings{Node: 2, Store: 1, Dropped: tls}, nil},
		"the slowest founder":       {PortSettings{Node: 3, Store: 1}, nil},
		"an added node":             {PortSettings{Node: 4, Store: 1}, tls},
	} {
		if got := earlier.LostBy(&c.now); !slices.Equal(got, c.lost) {
			t.Errorf("%s has lost %v, want %v", name, got, c.lost)
		}
	}
}

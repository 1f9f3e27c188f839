package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOneTokensStalledReadersKeepNoOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for kind := rowsRoom; kind < roomKinds; kind++ {
			all := newRooms()
			visit := func(holder string) *stay { return &stay{rooms: all, holder: holder} }
			first := visit("stalled")
			for next := first; next.enter(kind) == nil; {
				next = visit("stalled")
			}
			other := visit("other")
			if err := other.enter(kind); err != nil {
				t.Errorf("room %d: %v", kind, err)
			}
			other.leave()
			time.AfterFunc(roomWait/2, first.leave)
			if err := visit("stalled").enter(kind); err != nil {
				t.Errorf("room %d gives a freed place to nobody: %v", kind, err)
			}
		}
	})
}

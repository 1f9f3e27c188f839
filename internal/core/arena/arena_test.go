package arena

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheArenaAgreesWithPlainSlices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	var a Arena
	handles, want := make([]Handle, 300), make([][]byte, 300)
	for step := range 50_000 {
		i := random.IntN(len(handles))
		if got := a.Get(handles[i]); !bytes.Equal(got, want[i]) {
			t.Fatalf("step %d: %d bytes differ from the %d that were set", step, len(got), len(want[i]))
		}
		if random.IntN(5) == 0 {
			a.Release(handles[i])
			handles[i], want[i] = 0, nil
			continue
		}
		// Like a record, it keeps a part of its front, and grows in place if it can.
		next := a.Get(handles[i])[:random.IntN(len(want[i])+1)]
		next = append(next, bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(13)))...)
		want[i] = bytes.Clone(next)
		a.Set(&handles[i], next)
	}
}

func TestAViewIgnoresLaterChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 8))
	var a Arena
	handles, want := make([]Handle, 300), make([][]byte, 300)
	var checks []func()
	for step := range 10_000 {
		i := random.IntN(len(handles))
		want[i] = bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(13)))
		a.Set(&handles[i], want[i])
		if step%500 == 0 {
			view, handles, want := a.View(), slices.Clone(handles), slices.Clone(want)
			checks = append(checks, func() {
				for i := range handles {
					if !bytes.Equal(view.Get(handles[i]), want[i]) {
						t.Fatalf("string %d changed in the view of step %d", i, step)
					}
				}
			})
		}
	}
	for _, check := range checks {
		check()
	}
}

package yield

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/knob"
)

const lookEvery = 10 * time.Millisecond

type Line struct{ turns [4]chan struct{} }

var Node = NewLine()

func NewLine() *Line {
	l := &Line{}
	for i := range l.turns {
		l.turns[i] = make(chan struct{}, i)
	}
	return l
}

func (l *Line) Run(j *Job, mayWait func() bool, work func()) {
	n := knob.Get("turns", 0)
	turns := l.turns[n]
	for n > 0 && mayWait() {
		select {
		case turns <- struct{}{}:
		default:
			select {
			case turns <- struct{}{}:
			case <-time.After(lookEvery):
				continue
			}
		}
		if !j.contended() {
			work()
			<-turns
			return
		}
		time.Sleep(rest)
		<-turns
	}
	work()
}

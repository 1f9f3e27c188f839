package api_test

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
)

func TestAClientLearnsTheClustersTime(t *testing.T) {
	s := start(t)
	if time.Since(time.UnixMilli(s.Engine.NowMs())).Abs() < time.Minute {
		s.pass(time.Hour.Milliseconds()) // so that the two clocks differ
	}
	began := time.Now()
	if _, err := api.GetRules.Call(t.Context(), s.Client, &api.None{}); err != nil {
		t.Fatal(err)
	}
	if off := s.Client.Now().Sub(time.UnixMilli(s.Engine.NowMs())).Abs(); off > 2*time.Second+time.Since(began) {
		t.Errorf("the client's time is off by %v", off)
	}
}

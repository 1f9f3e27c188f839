package config

import "testing"

func TestAMemoryBudgetNeedsAUnitAndAPlausibleSize(t *testing.T) {
	for text, want := range map[string]MemoryBudget{
		"6GiB": 6 << 30, "1.5 GiB": 1536 << 20, "256MiB": 256 << 20,
		"6MiB": 0, "6": 0, "6GB": 0, "": 0, "-1GiB": 0, "NaNGiB": 0, "1e30GiB": 0,
	} {
		var got MemoryBudget
		if err := got.UnmarshalText([]byte(text)); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q gives %d and the error %v", text, got, err)
		}
	}
}

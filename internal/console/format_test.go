package console

import "testing"

func TestAPercentageMayPassAHundredAndABarMayNot(t *testing.T) {
	percent, _ := formats["percent"].(func(part, whole any) string)
	width, _ := formats["share"].(func(part, whole any) string)
	if got := percent(267, 200) + " " + width(267, 200); got != "133.5% 100.00%" {
		t.Errorf("got %s", got)
	}
}

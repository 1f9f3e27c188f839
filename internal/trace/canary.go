package trace

import (
	"encoding/json"
	"math"
	"strings"
)

// ofMachine reads a line that names a witness machine, and takes its fields from the model's own JSON form.
func (p *parser) ofMachine(text []byte, value interface{ Check() error }) {
	p.integer("machine", 1, math.MaxInt32)
	if err := json.Unmarshal(text, value); err != nil {
		p.fail(string(p.text("type")), "%v", err)
	} else if err := value.Check(); err != nil {
		field, problem, _ := strings.Cut(err.Error(), ": ")
		p.fail(field, "%s", problem)
	}
}

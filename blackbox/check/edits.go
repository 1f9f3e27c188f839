package check

import "fmt"

// editChecks need a run with editors of members.
var editChecks = []check{{"4 a write takes effect whole, and once", (*run).editsHold}}

func (x *run) editsHold(result *Result) {
	for _, edit := range x.Edits {
		result.expect(edit.Got == edit.Want, func() string { return fmt.Sprintf("%+v", edit) })
	}
}

package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// FirstSubjects is how many subjects' changes an entry of the audit log shows by itself.
const FirstSubjects = 5

// ReadFirstEdits returns those changes for each entry. It needs the rule LoggedEdits.
func ReadFirstEdits(caller fsm.Caller, entries []LogEntry) (all []EditPage, _ error) {
	for part := range slices.Chunk(entries, SubjectsPageMax/FirstSubjects) {
		request := EditsRequest{Page: Page{Limit: FirstSubjects}}
		for i := range part {
			request.Acts = append(request.Acts, ActID(part[i].ID))
		}
		found, err := ReadEdits.Call(caller, fsm.Directory, &request)
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

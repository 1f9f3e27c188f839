package fsm

import "errors"

// Together makes calls side by side and waits for them all, so that a round of all shards takes as long as the slowest
// one. A node gives its steps panics.Together. The nil value makes the calls in turn, for a Caller that serves one goroutine.
type Together func(calls []func())

// Do makes the calls.
func (t Together) Do(calls ...func()) {
	if t != nil {
		t(calls)
		return
	}
	for _, call := range calls {
		call()
	}
}

// Each calls every group, also if some fail, and joins their errors.
func (t Together) Each(groups []Group, call func(Group) error) error {
	_, failures := AskEach(t, groups, func(group Group) (struct{}, error) { return struct{}{}, call(group) })
	return errors.Join(failures...)
}

// AskEach asks every group, also if some fail. The answers and the errors are in the order of the groups.
func AskEach[Answer any](t Together, groups []Group, ask func(Group) (Answer, error)) (answers []Answer, failures []error) {
	answers, failures = make([]Answer, len(groups)), make([]error, len(groups))
	calls := make([]func(), len(groups))
	for i, group := range groups {
		calls[i] = func() { answers[i], failures[i] = ask(group) }
	}
	t.Do(calls...)
	return answers, failures
}

package spool

import (
	"slices"
	"strings"
)

// processesMax bounds the names that are kept.
const processesMax = 16

// Succeed durably notes the name of the process that has opened the spool. It returns the earlier ones
// that may hold the lease: the last that is known to have had it, and then those since, the latest first.
func (s *Spool) Succeed(process string) (earlier []string, _ error) {
	holder, err := s.get(key(processPrefix, 0))
	if err != nil {
		return nil, err
	}
	since, err := s.get(key(processPrefix, 1))
	if err != nil {
		return nil, err
	}
	later := strings.Fields(string(since))
	kept := slices.Concat([]string{process}, later[:min(len(later), processesMax-1)])
	return append(strings.Fields(string(holder)), later...), s.set(key(processPrefix, 1), []byte(strings.Join(kept, " ")))
}

// Leased durably notes that a process has the lease, which no earlier one can then have.
func (s *Spool) Leased(process string) error {
	if err := s.set(key(processPrefix, 0), []byte(process)); err != nil {
		return err
	}
	return s.set(key(processPrefix, 1), nil)
}

package record

import (
	"encoding/json"
	"fmt"
	"io"
)

// NoFault is the kind of a stretch that is journaled only to be compared with the faults.
const NoFault = "none"

// Fault is one line of the journal kept by whoever breaks the cluster.
// Nodes are numbered from 0, in the order in which the workload was given them.
type Fault struct {
	Kind string `json:"kind"`
	From Time   `json:"from"`
	To   Time   `json:"to"`
	// Down lists the nodes that may not have been running.
	Down []int `json:"down"`
	// CutOff lists the nodes that ran without a majority for the whole span.
	CutOff []int `json:"cut_off"`
	// Sick lists the nodes that ran, but slowly.
	Sick []int `json:"sick"`
}

// ReadFaults reads a journal of JSON lines.
func ReadFaults(journal io.Reader) ([]Fault, error) {
	var faults []Fault
	decoder := json.NewDecoder(journal)
	decoder.DisallowUnknownFields()
	for decoder.More() {
		var fault Fault
		if err := decoder.Decode(&fault); err != nil {
			return nil, fmt.Errorf("fault %d: %w", len(faults)+1, err)
		}
		faults = append(faults, fault)
	}
	return faults, nil
}

package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// Summary describes a backup that has passed its checks.
type Summary struct {
	Cluster string    `json:"cluster"`
	TakenAt time.Time `json:"taken_at"`
	fsm.Layout
	// The sizes are before compression.
	StateBytes   int64 `json:"state_bytes"`
	HistoryBytes int64 `json:"history_bytes"`
	// MayLack is the Manifest's.
	MayLack []string `json:"may_lack,omitempty"`
	// Lacks names the history that is known to be missing.
	Lacks []string `json:"lacks,omitempty"`
}

type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

// ErrIncomplete marks a backup that can be restored, but whose history is damaged or ends before its state does.
var ErrIncomplete = errors.New("the backup is incomplete")

// Verify reads the backup with the code that restores it: it checks every byte against
// its checksum, decodes every shard, parses all history and compares that with what the shard
// has written. It calls checked after each sound one, one call at a time.
//
// With ErrIncomplete, the Summary is valid and says what is missing, and Restore then leaves that out.
func (f *File) Verify(checked func(fsm.Group)) (*Summary, error) {
	return f.verify(checked, func(group fsm.Group) (groupContents, error) {
		_, contents, err := f.check(group)
		if err == nil {
			_, err = f.readActs(group)
		}
		return contents, err
	}, f.historyParts, &f.lost)
}

// groupContents is what a group's state says of its history.
type groupContents struct {
	inventory  fsm.Inventory
	stateBytes int
	lastIndex  uint64
}

func (m *Manifest) verify(
	checked func(fsm.Group), load func(fsm.Group) (groupContents, error), history func(fsm.Group) []historyPart, lost *lostParts,
) (*Summary, error) {
	summary := &Summary{Cluster: m.Cluster, TakenAt: m.TakenAt, Layout: m.Layout, MayLack: m.MayLack}
	var summing sync.Mutex
	err := together(groupsAtOnce(0), groupsInOrder(m.Layout), func(group fsm.Group) error {
		contents, err := load(group)
		if err != nil {
			return err
		}
		historyBytes, damage, err := lost.check(group, history(group), &contents)
		if err != nil {
			return err
		}
		summing.Lock()
		defer summing.Unlock()
		summary.StateBytes, summary.HistoryBytes = summary.StateBytes+int64(contents.stateBytes), summary.HistoryBytes+historyBytes
		for _, fault := range damage {
			summary.Lacks = append(summary.Lacks, fmt.Sprintf("%v lacks a part of its history (%v)", group, fault))
		}
		if lacks := contents.inventory.Lacks(); lacks != nil {
			summary.Lacks = append(summary.Lacks, fmt.Sprintf("%v lacks %v", group, lacks))
		} else if len(damage) == 0 {
			checked(group)
		}
		return nil
	})
	if m.incomplete = len(summary.Lacks) > 0; err == nil && m.incomplete {
		slices.Sort(summary.Lacks)
		err = fmt.Errorf("%w: %s", ErrIncomplete, strings.Join(summary.Lacks, "; "))
	}
	return summary, err
}

// loadParked returns the machine of a snapshot on disk.
func loadParked(layout fsm.Layout, group fsm.Group, state *disk.Spool, history fsm.Archive) (fsm.StateMachine, error) {
	m := emptyMachine(layout, group, history)
	if err := unpark(m, state); err != nil {
		return nil, fmt.Errorf("%s: %w", snapshotName(group), err)
	}
	return m, nil
}

// emptyMachine is for a snapshot, which replaces its policy.
func emptyMachine(layout fsm.Layout, group fsm.Group, history fsm.Archive) fsm.StateMachine {
	return pipeline.StateMachines(layout, model.DefaultPolicy(model.DayMs, model.DayMs))(group, history)
}

func checkSplit(layout fsm.Layout, group fsm.Group, m fsm.StateMachine) error {
	if split := fsm.LastSplit(m); split > layout.Splits {
		return disk.Damaged("%s is from after split %d, whose other half the backup lacks", snapshotName(group), split)
	}
	return nil
}

// Policy returns the policy that was in force.
func (f *File) Policy() (model.Policy, error) {
	m, err := f.Load(fsm.Directory, nowhere{})
	if err != nil {
		return model.Policy{}, err
	}
	return m.(*directory.Directory).Policy(), nil
}

// PortSettings returns those of the cluster's nodes.
func (f *File) PortSettings() (directory.PortsByNode, error) {
	m, err := f.Load(fsm.Directory, nowhere{})
	if err != nil {
		return nil, err
	}
	return m.(*directory.Directory).PortSettings(), nil
}

// Restore writes the data directory of one founder of a new cluster. If it
// fails, it has written no store.
func (f *File) Restore(config cluster.Config) error {
	if err := f.checkTarget(config); err != nil {
		return err
	}
	backup, err := f.movingIn()
	if err != nil {
		return err
	}
	return f.found(config, backup)
}

// Rehearse runs the default restore into nothing. It follows Verify, which has read the history as a restore does.
func (f *File) Rehearse() error {
	backup, err := f.movingIn()
	if err != nil {
		return err
	}
	return f.rehearse(backup)
}

func (m *Manifest) checkTarget(config cluster.Config) error {
	if err := m.CheckLayout(config.Layout); err != nil {
		return err
	}
	// A surviving node of the old cluster would otherwise mix the two histories.
	if clusterName(config.Identity.Cluster()) == m.Cluster {
		return errors.New("these credentials are those of the cluster that was backed up; a restore needs new ones, from `lanternhold init`")
	}
	return nil
}

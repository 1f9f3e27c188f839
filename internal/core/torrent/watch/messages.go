package watch

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// AssignmentIDs is Assign's reply.
type AssignmentIDs []uint64

// Code implements codec.Value.
func (a *AssignmentIDs) Code(c *codec.Coder) { codec.SliceOf(c, (*[]uint64)(a), codec.Uint[uint64]) }

// TasksRequest is Tasks' request.
type TasksRequest struct {
	Host model.HostID
}

// Code implements codec.Value.
func (r *TasksRequest) Code(c *codec.Coder) { codec.Uint(c, &r.Host) }

// The lists that operations take and return.
type (
	// WitnessEvents is Witness's request.
	WitnessEvents = codec.List[model.WitnessEvent, *model.WitnessEvent]
	// Assignments is Assign's request.
	Assignments = codec.List[model.Assignment, *model.Assignment]
	// TaskList is Tasks' reply.
	TaskList = codec.List[model.Task, *model.Task]
)

package bridge

import (
	"context"
	"time"
)

// A site calls before it commits, so its table can show a row whose deletion has been called. That matters where
// several rows stand for one of the tracker's, since such a row must not take another's place.

type rowState struct {
	Gone bool `json:"gone"`
}

// NoteRow notes whether a call has deleted the site's row that a name stands for.
func (b *Bridge) NoteRow(ctx context.Context, name string, gone bool) error {
	return b.called(ctx, name, fieldsOf(rowState{gone}), func(context.Context) error { return nil })
}

// RowIsGone reports whether a call that may not be committed yet has deleted such a row.
func (b *Bridge) RowIsGone(ctx context.Context, name string) (bool, error) {
	calls, err := b.callsAbout(ctx, name, time.Now())
	var row rowState
	calls.overlay(name, &row)
	return row.Gone, err
}

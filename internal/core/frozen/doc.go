// Package frozen is the folder for the rules of earlier feature levels. They apply the tail of an old data
// directory's log, serve a cluster until its switch of level, and replay old windows and verdicts.
//
// Nothing here may change what it computes. Today's code reaches each package through one other, which
// TestFrozenCodeHasOneWayIn names.
package frozen

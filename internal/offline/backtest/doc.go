// Package backtest runs the product's own state machines and pipeline over a
// trace, in memory and on the trace's clock.
//
// # Outages
//
// A trace need not mark its outages. A silence counts as one when it is over 20 times the longest gap
// of the last one to two intervals, over a tenth of an interval and over 5 s, and the interval before
// it had at least 100 lines.
//
// Memory follows the live peers, not the length of the trace.
package backtest

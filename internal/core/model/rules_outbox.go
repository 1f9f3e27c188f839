package model

// RunsOfUsage has one cut of an outbox seal several batches of a backlog, so that it drains by more than a batch for each round trip.
const RunsOfUsage = Rule(Level6)

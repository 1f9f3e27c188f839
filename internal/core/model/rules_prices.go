package model

// PriceRevisions has bytes name the change that priced them, so that a repricing need not guess which had a mistaken multiplier.
const PriceRevisions = Rule(Level6)

// PatientTurns has findings wait up to a window for a torrent shard that is late. After that, only those of members whose pay
// depends on their order wait on.
const PatientTurns = Rule(Level6)

// SilentWhenReady gives a window that is sealed late the silent leechers that it had when it was ready, although their listings have lapsed.
const SilentWhenReady = Rule(Level6)

// OldHoldsNamed reads from the history the torrents of the bytes that levels 1 to 3 withheld without one.
const OldHoldsNamed = Rule(Level6)

package model

// OrderedFindings judges a window's findings in order of torrent, whichever shard delivers first.
const OrderedFindings = Rule(Level5)

// SharedPasses lets a storage audit's pass stand for the draws of its torrent that wait behind it.
const SharedPasses = Rule(Level5)

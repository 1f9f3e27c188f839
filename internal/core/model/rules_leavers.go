package model

// LeaversRecords reads the priors of a window's free downloaders that have left. Before, a window had them only if another
// that was sealed with it needed them.
const LeaversRecords = Rule(Level6)

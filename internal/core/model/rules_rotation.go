package model

// LapsedRotationsEnd ends the old token of a rotation whose overlap ran out under a release that left it working.
const LapsedRotationsEnd = Rule(Level6)

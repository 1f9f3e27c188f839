package model

// DeadVotersAreSuspended has a leader suspend the vote of one of three voters that has died, so that either of the others can clear the other after a reboot.
const DeadVotersAreSuspended = Rule(Level6)

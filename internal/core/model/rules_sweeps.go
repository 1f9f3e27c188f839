package model

// BriefSweeps lets a tick sweep only as much as announces can wait for, so that a host can spread a sweep over several.
const BriefSweeps = Rule(Level7)

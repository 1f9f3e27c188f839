package model

// HistoryIsCheckedInParts has a node check each part of the history that it is sent before it stores that.
const HistoryIsCheckedInParts = Rule(Level7)

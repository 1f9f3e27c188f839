package model

// OwnPieces has a free download wait for a good piece of its own torrent before it backs an upload.
const OwnPieces = Rule(Level6)

package model

// PriceRevisions has bytes name the change that priced them, so that a repricing need not guess which had a mistaken multiplier.
const PriceRevisions = Rule(Level6)

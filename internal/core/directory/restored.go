package directory

// StartMovingIn sets Settings.MovingIn outside the log. It is for the state from which
// every founder of a restored cluster starts, and never for a running replica.
func (d *Directory) StartMovingIn() { d.settings.MovingIn = true }

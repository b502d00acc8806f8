package liveness

// OfARound reports whether q is put to a control, or to the council.
func OfARound(q Question) bool { return q.round != 0 }

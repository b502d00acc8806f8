package client

import "example.com/hopscotch/client/internal/wallet"

// Joined returns the name of the network that a Store has reached, in hexadecimal, or "" if it has reached none.
// It also reports whether that is through a private relay.
func Joined(s Store) (network string, private bool, err error) {
	saved, err := s.Load()
	if err != nil {
		return "", false, err
	}
	w, err := wallet.Decode(saved)
	if err != nil || len(w.Rosters) == 0 {
		return "", false, err
	}
	return w.Rosters[0].Hash().String(), w.Private, nil
}

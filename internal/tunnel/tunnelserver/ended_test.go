package tunnelserver

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel/resumable"
)

func TestAnEndedSessionIsNeverOpenedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := endedSessions{newGeneration(), newGeneration()}
		fresh := func() (id resumable.SessionID) {
			rand.Read(id[:])
			copy(id[:], e.newer.tag[:])
			return id
		}
		id, began := fresh(), time.Now()
		e.add(id)
		for range 8 {
			if e.mayOpen(resumable.Hello{Session: id, Turn: 1}) || time.Since(began) <= helloTimeout && e.mayOpen(resumable.Hello{Session: id}) {
				t.Fatal("it may be opened again after", time.Since(began))
			}
			lost := fresh()
			for range generationSize {
				e.add(fresh())
			}
			if !e.mayOpen(resumable.Hello{Session: lost, Turn: 1}) {
				t.Fatal("a session that never arrived may not be opened")
			}
			time.Sleep(helloTimeout * 2 / 3)
		}
		if e.newer.ids[id] || e.older.ids[id] {
			t.Error("nothing is forgotten")
		}
	})
}

package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

func TestADamagedFileOfRevocationsClearsNoLink(t *testing.T) {
	dir, operator, revocation := t.TempDir(), record.Key{1}, message.RevocationOf(record.Seed{1})
	if _, err := NewRevocations(dir).Take(operator, &message.Revocations{Revoked: []record.Hash{revocation}}); err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(dir, "data", fmt.Sprint("revocations-", operator))
	if err := os.Truncate(file, 20); err != nil {
		t.Fatal(err)
	}
	r, q := NewRevocations(dir), &message.Revocations{Ask: message.RevocationName(revocation)}
	if _, err := r.Take(operator, q); err == nil {
		t.Error("the link is said not to be revoked")
	}
	os.Remove(file)
	if _, err := r.Take(operator, q); err != nil {
		t.Errorf("after the operator has removed the file: %v", err)
	}
}

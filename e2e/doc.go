// Package e2e holds the tests of the whole: of the built binary, of networks of
// its processes, and of how the tree is layered. It has no code of its own.
//
// Most tests start "hopscotchd demo" on loopback addresses of their own and then
// harm it. They need Linux, and all but TestDemo run only if -run names them.
// To have the race detector watch the members too, set GOFLAGS=-race.
package e2e

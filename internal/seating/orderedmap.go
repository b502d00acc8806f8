package seating

// An orderedMap is a map whose order of iteration follows from its history alone, as
// a replicated state machine needs. Iterate over its values.
type orderedMap[Name comparable, V any] struct {
	index  map[Name]int32
	names  []Name
	values []V
}

// find returns a pointer to the named value, valid until the next change, or nil.
func (l *orderedMap[Name, V]) find(name Name) *V {
	if i, ok := l.index[name]; ok {
		return &l.values[i]
	}
	return nil
}

// get returns the named value, or the zero value.
func (l *orderedMap[Name, V]) get(name Name) (v V) {
	if p := l.find(name); p != nil {
		v = *p
	}
	return v
}

// add enters a name that is not there yet.
func (l *orderedMap[Name, V]) add(name Name, v V) {
	if l.index == nil {
		l.index = map[Name]int32{}
	}
	l.index[name] = int32(len(l.values))
	l.names, l.values = append(l.names, name), append(l.values, v)
}

// remove moves the last entry into the place of the named one, so it is safe
// while iterating backwards.
func (l *orderedMap[Name, V]) remove(name Name) {
	i, last := l.index[name], len(l.values)-1
	l.names[i], l.values[i] = l.names[last], l.values[last]
	l.index[l.names[i]] = i
	delete(l.index, name)
	clear(l.values[last:])
	l.names, l.values = l.names[:last], l.values[:last]
}

// A shortKey is the first half of a key or tag. Nobody can make a key that
// matches another's, and millions of them take half the room.
type shortKey = [16]byte

func shorten(k Key) shortKey { return shortKey(k[:]) }

package quota

// A Node is a group in a tree of owners, or a leaf, with a value of the caller's.
// The zero Node is the root of an empty tree. A tree is not safe for concurrent use.
type Node[T any] struct {
	Value  T
	Name   string
	Parent *Node[T] // nil for the root, and once pruned

	first      *Node[T] // of its children, which form a ring, oldest first
	prev, next *Node[T] // in its parent's ring
	children   int
	// Most groups are made for one request, and have one child. So the first that has a name needs no map.
	named  *Node[T]
	byName map[string]*Node[T]
}

// Find returns an owner's node, which it makes if need be.
func (n *Node[T]) Find(owner Owner) *Node[T] {
	for _, name := range owner {
		child := n.child(name)
		if child == nil {
			child = n.addGroup(name)
		}
		n = child
	}
	return n
}

// child returns nil if there is none of that name.
func (n *Node[T]) child(name string) *Node[T] {
	if n.named != nil && n.named.Name == name {
		return n.named
	}
	return n.byName[name]
}

func (n *Node[T]) addGroup(name string) *Node[T] {
	child := n.AddLeaf()
	child.Name = name
	switch {
	case n.named == nil:
		n.named = child
	case n.byName == nil:
		n.byName = map[string]*Node[T]{name: child}
	default:
		n.byName[name] = child
	}
	return child
}

// AddLeaf gives n a new child, which has no name.
func (n *Node[T]) AddLeaf() *Node[T] {
	child := &Node[T]{Parent: n}
	if n.first == nil {
		n.first, child.prev = child, child
	}
	last := n.first.prev
	child.prev, child.next = last, n.first
	last.next, n.first.prev = child, child
	n.children++
	return child
}

// Prune removes n if it has no children, and likewise each group above it.
func (n *Node[T]) Prune() {
	for n.Parent != nil && n.children == 0 {
		parent := n.Parent
		parent.remove(n)
		n = parent
	}
}

func (n *Node[T]) remove(child *Node[T]) {
	child.prev.next, child.next.prev = child.next, child.prev
	n.children--
	if n.children == 0 {
		n.first = nil
	} else if n.first == child {
		n.first = child.next
	}
	if n.named == child {
		n.named = nil
	} else if n.byName[child.Name] == child {
		delete(n.byName, child.Name)
	}
	child.Parent, child.prev, child.next = nil, nil, nil
}

// Len returns how many children n has.
func (n *Node[T]) Len() int { return n.children }

// Rotate returns each of n's children in turn, beginning with the oldest, or nil if it has none.
func (n *Node[T]) Rotate() *Node[T] {
	first := n.first
	if first != nil {
		n.first = first.next
	}
	return first
}

package quota

import "container/list"

// A Node is a group in a tree of owners, or a leaf, with a value of the caller's.
// The zero Node is the root of an empty tree. A tree is not safe for concurrent use.
type Node[T any] struct {
	Value  T
	Name   string
	Parent *Node[T] // nil for the root, and once pruned

	children list.List // of *Node[T], oldest first
	byName   map[string]*Node[T]
	place    *list.Element // in Parent.children
}

// Find returns an owner's node, which it makes if need be.
func (n *Node[T]) Find(owner Owner) *Node[T] {
	for _, name := range owner {
		if n.byName == nil {
			n.byName = make(map[string]*Node[T])
		}
		if n.byName[name] == nil {
			n.byName[name] = n.AddLeaf()
			n.byName[name].Name = name
		}
		n = n.byName[name]
	}
	return n
}

// AddLeaf gives n a new child, which has no name.
func (n *Node[T]) AddLeaf() *Node[T] {
	child := &Node[T]{Parent: n}
	child.place = n.children.PushBack(child)
	return child
}

// Prune removes n if it has no children, and likewise each group above it.
func (n *Node[T]) Prune() {
	for n.Parent != nil && n.children.Len() == 0 {
		parent := n.Parent
		parent.children.Remove(n.place)
		if parent.byName[n.Name] == n {
			delete(parent.byName, n.Name)
		}
		n.Parent, n = nil, parent
	}
}

// Len returns how many children n has.
func (n *Node[T]) Len() int { return n.children.Len() }

// Rotate returns each of n's children in turn, beginning with the oldest, or nil if it has none.
func (n *Node[T]) Rotate() *Node[T] {
	first := n.children.Front()
	if first == nil {
		return nil
	}
	n.children.MoveToBack(first)
	return first.Value.(*Node[T])
}

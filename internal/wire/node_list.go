package wire

import (
	"math"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// ChunkNodeList carries a NodeList. A child lists the nodes that its parent must probe, and the parent the leads among them.
const ChunkNodeList ChunkKind = 30

const (
	// MaxNodeListLength bounds a person's list. It exceeds the number of relays in a join reply and a renewal together.
	MaxNodeListLength = 24
	// MaxDelegatedNodeCount bounds a relay's list, which has the nodes of all its children.
	MaxDelegatedNodeCount = 256
	// MaxSearchDepth is the Search.Depth of a search that a person starts. A path has at most that many relays.
	MaxSearchDepth = 3
)

// Search is what a child asks of its parent beside the leads. The zero value asks nothing.
type Search struct {
	// Depth is positive while the parent must look for a better path itself. Each probe passes on one less.
	Depth uint8
	// IsDelegated is set if the list has come from another relay. The parent's relay must then probe the nodes itself,
	// so that relays which disagree on the hubs cannot pass the list around in a cycle.
	IsDelegated bool
}

// NodeList replaces every list of its connection and direction that has a lower Version.
type NodeList struct {
	Version uint32
	Search
	Nodes []link.NodeID
}

// AppendNodeList appends a ChunkNodeList.
func AppendNodeList(dst []byte, list NodeList) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkNodeList)), list.Version)
	dst = codec.AppendUint(append(dst, list.Depth<<1|packFlags(list.IsDelegated)), len(list.Nodes))
	for _, node := range list.Nodes {
		dst = codec.AppendUint(dst, node)
	}
	return dst
}

func readNodeList(r *codec.Reader) NodeList {
	list := NodeList{Version: uint32(r.ReadUint(math.MaxUint32))}
	search := uint8(r.ReadUint(MaxSearchDepth<<1 | 1))
	list.Depth, list.IsDelegated = search>>1, search&1 != 0
	for range r.ReadUint(MaxDelegatedNodeCount) {
		list.Nodes = append(list.Nodes, link.NodeID(r.ReadUint(math.MaxUint16)))
	}
	return list
}

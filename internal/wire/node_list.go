package wire

import (
	"math"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// ChunkNodeList carries a NodeList. A viewer lists the candidates that its relay must probe, and the relay the leads among them.
const ChunkNodeList ChunkKind = 30

// MaxNodeListLength exceeds the number of relays in a join reply and a renewal together.
const MaxNodeListLength = 24

// NodeList replaces every list of its connection and direction that has a lower Version.
type NodeList struct {
	Version uint32
	Nodes   []link.NodeID
}

// AppendNodeList appends a ChunkNodeList.
func AppendNodeList(dst []byte, list NodeList) []byte {
	dst = codec.AppendUint(codec.AppendUint(append(dst, byte(ChunkNodeList)), list.Version), len(list.Nodes))
	for _, node := range list.Nodes {
		dst = codec.AppendUint(dst, node)
	}
	return dst
}

func readNodeList(r *codec.Reader) NodeList {
	list := NodeList{Version: uint32(r.ReadUint(math.MaxUint32))}
	for range r.ReadUint(MaxNodeListLength) {
		list.Nodes = append(list.Nodes, link.NodeID(r.ReadUint(math.MaxUint16)))
	}
	return list
}

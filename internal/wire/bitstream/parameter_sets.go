package bitstream

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxParameterSetSize exceeds a set with all of its scaling lists.
const maxParameterSetSize = 2048

// parameterSets holds the newest SPS and PPS of each ID, the most recently received first.
type parameterSets [][]byte

// parameterSetKey identifies the parameter sets that replace each other.
type parameterSetKey struct{ unitType, id byte }

// getParameterSetKey follows H.264, sections 7.3.2.1.1, 7.3.2.2 and 9.1. No valid ID has an emulation prevention byte.
func getParameterSetKey(unit []byte) parameterSetKey {
	unitType, offset := unit[0]&0x1f, 1
	if unitType == nalSPS {
		offset = min(4, len(unit))
	}
	var prefix [4]byte
	copy(prefix[:], unit[offset:])
	code := binary.BigEndian.Uint32(prefix[:])
	return parameterSetKey{unitType, byte(code>>max(31-2*bits.LeadingZeros32(code), 0) - 1)}
}

// addSet reports whether unit changes the sets.
func (s *parameterSets) addSet(unit []byte) (hasChanged bool) {
	key, hasChanged := getParameterSetKey(unit), true
	if index := slices.IndexFunc(*s, func(stored []byte) bool { return getParameterSetKey(stored) == key }); index >= 0 {
		hasChanged = !bytes.Equal((*s)[index], unit)
		*s = slices.Delete(*s, index, index+1)
	}
	if len(unit) <= maxParameterSetSize {
		*s = slices.Insert(*s, 0, bytes.Clone(unit))
	}
	return hasChanged
}

func (s parameterSets) listSets(unitType byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(s), func(unit []byte) bool { return unit[0]&0x1f != unitType })
}

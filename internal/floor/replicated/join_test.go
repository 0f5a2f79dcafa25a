package replicated

import (
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

func TestJoinMapsYieldsItsProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var hasRun atomic.Bool
	empty, element := Encode(map[int]int{}), Encode(0)
	JoinMaps(empty, empty, EncodedArray{Length: 4 * yieldElementCount, GetElement: func(index int) []byte {
		if index == 0 {
			go hasRun.Store(true)
		}
		return element
	}})
	if !hasRun.Load() {
		t.Errorf("no other goroutine ran during %d elements", 4*yieldElementCount)
	}
}

func FuzzJoinMaps(f *testing.F) {
	for _, length := range []uint16{0, 1, 23, 24, 255, 256} {
		f.Add(uint8(length), length, uint8(22))
	}
	f.Fuzz(func(t *testing.T, prefixCount uint8, length uint16, suffixCount uint8) {
		const arrayKey = 1000
		prefix, suffix, elements := map[int][]int{}, map[int][]int{}, []int{}
		for key := range int(prefixCount) {
			prefix[key] = []int{key}
		}
		for key := range int(suffixCount) {
			suffix[-1-key] = []int{key}
		}
		expected := maps.Clone(prefix)
		maps.Copy(expected, suffix)
		for element := range int(length) {
			elements = append(elements, element)
			expected[arrayKey] = elements
		}
		array := EncodedArray{Key: arrayKey, Length: len(elements), GetElement: func(index int) []byte { return Encode(elements[index]) }}
		var actual map[int][]int
		err := Decode(JoinMaps(Encode(prefix), Encode(suffix), array), &actual)
		if err != nil || !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("the joined map is %v with error %v, expected %v", actual, err, expected)
		}
	})
}

// Command stripped uses the parts of Go's runtime that read the tables which web/build rewrites: stack growth, stack
// scanning, defer, recover, type assertions, hashing and pointer masks. It prints "ok", and then panics.
package main

import "runtime"

type node struct {
	next  *node
	value *int
}

// sumChain keeps pointers to the heap and to its callers' frames on a stack that is moved and scanned.
func sumChain(depth int, previous *node) (sum int) {
	values := map[int]*int{depth: new(depth)}
	current := node{next: previous, value: values[depth]}
	defer func() { sum += *current.value }()
	if depth%500 == 0 {
		runtime.GC()
	}
	if depth > 0 {
		return sumChain(depth-1, &current)
	}
	for link := &current; link != nil; link = link.next {
		sum += *link.value
	}
	return sum
}

func readElement(values []int, index int) (value int, recovered any) {
	defer func() { recovered = recover() }()
	return values[index], nil
}

type key struct {
	name   string
	_      int32
	number int8
}

func (k key) getNumber() int { return int(k.number) }
func (k key) getLength() int { return len(k.name) }

// largeStruct has too many words for a pointer mask in the binary, so the runtime builds one from its fields.
type largeStruct struct {
	_     [40_000]int
	nodes [100]node
}

var (
	boxedKeys = []any{key{name: "a", number: 7}, key{name: "b"}}
	large     *largeStruct
	garbage   *int
)

func checkTypes() {
	if numbered, ok := boxedKeys[0].(interface{ getNumber() int }); !ok || numbered.getNumber() != 7 {
		panic("wrong getNumber")
	}
	if sized, ok := boxedKeys[0].(interface{ getLength() int }); !ok || sized.getLength() != 1 {
		panic("wrong getLength")
	}
	if _, ok := boxedKeys[0].(interface{ getOther() int }); ok {
		panic("unexpected getOther")
	}
	indexes := map[any]int{}
	for index := range 100 {
		indexes[key{name: "a", number: int8(index)}] = index
	}
	if len(indexes) != 100 || indexes[boxedKeys[0]] != 7 {
		panic("wrong map")
	}
	large = new(largeStruct)
	for index := range large.nodes {
		large.nodes[index].value = new(index)
	}
	runtime.GC()
	for range 100_000 {
		garbage = new(-1)
	}
	for index, node := range &large.nodes {
		if *node.value != index || *garbage != -1 {
			panic("a reachable object was collected")
		}
	}
}

func main() {
	checkTypes()
	const depth, goroutineCount = 5000, 4
	sums := make(chan int)
	for range goroutineCount {
		go func() { sums <- sumChain(depth, nil) }()
	}
	for range goroutineCount {
		if <-sums != depth*(depth+1) {
			panic("wrong sum")
		}
	}
	if _, recovered := readElement(nil, 1); recovered == nil {
		panic("no bounds check")
	}
	println("ok")
	panic("the final message")
}

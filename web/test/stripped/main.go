// Command stripped uses the parts of Go's runtime that read the tables which web/build/strip.ts rewrites: stack growth, stack
// scanning, defer and recover. It prints "ok", and then panics.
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

func main() {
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

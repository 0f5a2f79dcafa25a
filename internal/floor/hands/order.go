package hands

import (
	"iter"
	"slices"
	"sort"

	"zuhra.academy/classroom/internal/floor/roster"
)

// maxBlockLength bounds the hands that the removal of one hand moves in memory.
const maxBlockLength = 512

// raisedHand is a member's hand and its serial number.
type raisedHand struct {
	number uint32
	member roster.Index
}

// order holds the raised hands in ascending order of number, in blocks of which none is empty.
type order struct {
	blocks [][]raisedHand
	count  int
}

// appendHand adds a hand whose number is above all others.
func (o *order) appendHand(hand raisedHand) {
	if len(o.blocks) == 0 || len(o.blocks[len(o.blocks)-1]) == maxBlockLength {
		o.blocks = append(o.blocks, nil)
	}
	o.blocks[len(o.blocks)-1] = append(o.blocks[len(o.blocks)-1], hand)
	o.count++
}

// findAbove returns the position of the first hand whose number exceeds number. blockIndex is len(o.blocks) if there is none.
func (o *order) findAbove(number uint32) (blockIndex, offset int) {
	blockIndex = sort.Search(len(o.blocks), func(index int) bool { return o.blocks[index][len(o.blocks[index])-1].number > number })
	if blockIndex < len(o.blocks) {
		block := o.blocks[blockIndex]
		offset = sort.Search(len(block), func(index int) bool { return block[index].number > number })
	}
	return blockIndex, offset
}

// removeHand removes the hand with number, which must exist.
func (o *order) removeHand(number uint32) {
	blockIndex, offset := o.findAbove(number - 1)
	o.blocks[blockIndex] = slices.Delete(o.blocks[blockIndex], offset, offset+1)
	if len(o.blocks[blockIndex]) == 0 {
		o.blocks = slices.Delete(o.blocks, blockIndex, blockIndex+1)
	}
	o.count--
}

// listAbove yields the hands whose number exceeds number, without the first skipCount of them.
func (o *order) listAbove(number uint32, skipCount int) iter.Seq[raisedHand] {
	return func(yield func(raisedHand) bool) {
		blockIndex, offset := o.findAbove(number)
		offset += skipCount
		for _, block := range o.blocks[blockIndex:] {
			for _, hand := range block[min(offset, len(block)):] {
				if !yield(hand) {
					return
				}
			}
			offset = max(offset-len(block), 0)
		}
	}
}

// findLastThrough returns the highest number of a hand that is at most number. Such a hand must exist.
func (o *order) findLastThrough(number uint32) uint32 {
	blockIndex, offset := o.findAbove(number)
	if offset == 0 {
		blockIndex, offset = blockIndex-1, len(o.blocks[blockIndex-1])
	}
	return o.blocks[blockIndex][offset-1].number
}

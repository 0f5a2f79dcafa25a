package stream

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/wire"
)

// maxPartialSize bounds the memory of a session's incomplete blocks. It is several seconds of a
// teacher's three layers.
const maxPartialSize = 1 << 20

type partialBlock struct {
	number  uint32
	size    int
	decoder erasure.Decoder
}

// blockAssembler restores blocks from their shards.
type blockAssembler struct {
	completed   window
	partial     []partialBlock
	partialSize int
}

// addShard returns the block that shard completes, or nil. The block's memory is never reused.
func (a *blockAssembler) addShard(shard *wire.Shard) []byte {
	number := a.completed.largest + uint32(int16(shard.Block-uint16(a.completed.largest)))
	if !a.completed.isNew(number) {
		return nil
	}
	index := slices.IndexFunc(a.partial, func(block partialBlock) bool { return block.number == number })
	if index < 0 {
		for len(a.partial) >= maxBlockCount || a.partialSize > maxPartialSize || len(a.partial) > 0 && !a.completed.isNew(a.partial[0].number) {
			a.removeBlock(0)
		}
		size := int(shard.SourceCount) * len(shard.Data)
		a.partialSize += size
		index = len(a.partial)
		a.partial = append(a.partial, partialBlock{number, size, erasure.NewDecoder(int(shard.SourceCount), len(shard.Data))})
	}
	decoder := &a.partial[index].decoder
	if !decoder.HasShape(int(shard.SourceCount), len(shard.Data)) {
		return nil
	}
	block := decoder.AddShard(int(shard.Index), shard.Data)
	if block != nil {
		a.completed.add(number)
		a.removeBlock(index)
	}
	return block
}

func (a *blockAssembler) removeBlock(index int) {
	a.partialSize -= a.partial[index].size
	a.partial = slices.Delete(a.partial, index, index+1)
}

// partialPage is the newest transfer of one page. data is nil once it is complete.
type partialPage struct {
	transfer     uint32
	data         []byte
	received     []bool
	missingCount int
}

// pageAssembler restores pages from their fragments.
type pageAssembler struct {
	pages       map[uint16]*partialPage
	partialSize int
}

// addFragment returns the page that fragment completes, or nil.
func (a *pageAssembler) addFragment(fragment *wire.PageFragment) []byte {
	page := a.pages[fragment.Page]
	if page == nil || fragment.Transfer > page.transfer {
		if page != nil {
			a.partialSize -= len(page.data)
		}
		// An honest parent's incomplete pages are those of one board and its slides, so only another's are discarded.
		if a.pages == nil || a.partialSize > wire.MaxPageSize+class.MaxTotalSlideSize {
			*a = pageAssembler{pages: map[uint16]*partialPage{}}
		}
		count := max((fragment.TotalSize+wire.MaxBodySize-1)/wire.MaxBodySize, 1)
		page = &partialPage{fragment.Transfer, make([]byte, fragment.TotalSize), make([]bool, count), count}
		a.pages[fragment.Page] = page
		a.partialSize += fragment.TotalSize
	}
	if page.data == nil || fragment.Transfer != page.transfer || fragment.TotalSize != len(page.data) || page.received[fragment.Index] {
		return nil
	}
	page.received[fragment.Index] = true
	copy(page.data[fragment.Index*wire.MaxBodySize:], fragment.Data)
	if page.missingCount--; page.missingCount > 0 {
		return nil
	}
	data := page.data
	page.data, page.received = nil, nil
	a.partialSize -= len(data)
	return data
}

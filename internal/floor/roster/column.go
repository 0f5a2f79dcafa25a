package roster

import "slices"

// PageLength is the number of members in a page. The first change of a page after Roster.Freeze copies that many values.
const PageLength = 256

// Column holds one value for each member of a Roster. All values start as zero, and a page of only such values takes no memory.
type Column[T any] struct {
	roster *Roster
	// cloneValue returns a value that shares no mutable memory with its argument. It is nil if T refers to none.
	cloneValue func(T) T
	// pages was allocated in the roster's version listVersion. If that is not the current one, a view may share it.
	pages       []*page[T]
	listVersion uint64
}

type page[T any] struct {
	// version is the roster's at the page's allocation. If that is not the current one, a view may share the page.
	version uint64
	// values omits trailing values that were never modified.
	values []T
	// isCloned marks the values that share no memory with a view.
	isCloned [PageLength]bool
}

// NewColumn returns a column of members. cloneValue is required if values hold slices or pointers whose targets are changed in place.
func NewColumn[T any](members *Roster, cloneValue func(T) T) Column[T] {
	return Column[T]{roster: members, cloneValue: cloneValue}
}

// Get returns the value of member. The caller must not change what the value refers to.
func (c *Column[T]) Get(member Index) (value T) {
	if pageIndex := int(member / PageLength); pageIndex < len(c.pages) {
		if stored := c.pages[pageIndex]; stored != nil && int(member%PageLength) < len(stored.values) {
			return stored.values[member%PageLength]
		}
	}
	return value
}

// Modify returns the value of member for a change. The pointer is valid until the column's next Modify, or Roster.Freeze.
func (c *Column[T]) Modify(member Index) *T {
	owned, offset := c.getOwnedPage(int(member/PageLength)), int(member%PageLength)
	if offset >= len(owned.values) {
		owned.values = growValues(owned.values, offset+1)
	}
	if c.cloneValue != nil && !owned.isCloned[offset] {
		owned.values[offset], owned.isCloned[offset] = c.cloneValue(owned.values[offset]), true
	}
	return &owned.values[offset]
}

// growValues extends values to length, with a capacity of at most PageLength.
func growValues[T any](values []T, length int) []T {
	if length > cap(values) {
		values = append(make([]T, 0, min(4*length, PageLength)), values...)
	}
	return values[:length]
}

// getOwnedPage returns the page with pageIndex, which no view shares, and records it as changed.
func (c *Column[T]) getOwnedPage(pageIndex int) *page[T] {
	version := c.roster.version
	if c.listVersion != version {
		c.pages, c.listVersion = slices.Clone(c.pages), version
	}
	if pageIndex >= len(c.pages) {
		c.pages = append(c.pages, make([]*page[T], pageIndex+1-len(c.pages))...)
	}
	if shared := c.pages[pageIndex]; shared == nil || shared.version != version {
		owned := &page[T]{version: version}
		if shared != nil {
			owned.values = slices.Clone(shared.values)
		}
		c.pages[pageIndex], c.roster.pageVersions[pageIndex] = owned, version
	}
	return c.pages[pageIndex]
}

// Clear sets every value to zero, in one step for each page.
func (c *Column[T]) Clear() {
	for pageIndex, cleared := range c.pages {
		if cleared != nil {
			c.roster.pageVersions[pageIndex] = c.roster.version
		}
	}
	c.pages = nil
}

// Package roster lists the members of a class: everyone who has attended or has made a request. It gives each member an Index, under
// which the other components of the class keep their own data in a Column.
//
// A class can have a million members, so a snapshot must not copy them. Columns are therefore split into copy-on-write pages. After
// Roster.Freeze, a plain copy of a Column is a read-only view for any goroutine, while the original goes on changing.
package roster

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// Index identifies a member within one Roster. Replicas can number the members differently, so no decision may depend on the order of
// indexes, and no snapshot contains one.
type Index uint32

// Person is a member's ID and latest display name.
type Person struct {
	User class.UserID
	Name string
}

// Roster holds the members of one class. Members are never removed from it.
type Roster struct {
	indexes map[class.UserID]Index
	count   int
	people  Column[Person]
	// version grows with each Freeze. pageVersions holds, for each page, the version in which any column last changed it.
	version      uint64
	pageVersions []uint64
}

// New returns a roster without members.
func New() *Roster {
	r := &Roster{version: 1}
	r.people = NewColumn[Person](r, nil)
	return r
}

// GetCount returns the number of members. Their indexes are those below it.
func (r *Roster) GetCount() int { return r.count }

// FindMember returns the index of user.
func (r *Roster) FindMember(user class.UserID) (member Index, isFound bool) {
	member, isFound = r.indexes[user]
	return member, isFound
}

// AddMember adds a person who is not a member yet.
func (r *Roster) AddMember(person Person) Index {
	if r.indexes == nil {
		r.indexes = make(map[class.UserID]Index)
	}
	if r.count%PageLength == 0 {
		r.pageVersions = append(r.pageVersions, r.version)
	}
	member := Index(r.count)
	r.count++
	r.indexes[person.User], *r.people.Modify(member) = member, person
	return member
}

// GetPerson returns the ID and the name of member.
func (r *Roster) GetPerson(member Index) Person { return r.people.Get(member) }

// SetName changes the name of member.
func (r *Roster) SetName(member Index, name string) {
	if r.people.Get(member).Name != name {
		r.people.Modify(member).Name = name
	}
}

// Freeze returns a read-only view of the roster, in which FindMember finds nobody. Copies of the roster's columns that are made before
// the next change are views of the same moment.
func (r *Roster) Freeze() *Roster {
	view := *r
	view.indexes, view.pageVersions = nil, slices.Clone(r.pageVersions)
	r.version++
	return &view
}

// GetVersion identifies a view. Later views have higher versions.
func (r *Roster) GetVersion() uint64 { return r.version }

// GetPageCount returns the number of pages. Page p has the PageLength members from p times PageLength.
func (r *Roster) GetPageCount() int { return len(r.pageVersions) }

// HasPageChanged reports whether any column has changed the page with pageIndex since the view with sinceVersion was made.
func (r *Roster) HasPageChanged(pageIndex int, sinceVersion uint64) bool {
	return r.pageVersions[pageIndex] > sinceVersion
}

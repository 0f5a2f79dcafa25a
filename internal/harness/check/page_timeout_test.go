package check

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/testpoints"
)

func TestOnlyALargeHiddenPageHasALongerTimeout(t *testing.T) {
	var data classData
	addOperation := func(operation class.BoardOperation) {
		data.Events = append(data.Events, eventRecord{Event: &class.Event{Kind: class.EventBoard, Board: operation}})
	}
	for range 200 {
		addOperation(class.BoardOperation{Kind: class.BoardDraw, Points: testpoints.MakeIncompressible(100)})
	}
	firstPage, secondPage := &class.PageSet{1}, &class.PageSet{2}
	if timeout := data.getPageTimeout(firstPage); timeout != minPageTimeout {
		t.Errorf("the shown page's timeout is %v, expected %v", timeout, minPageTimeout)
	}
	addOperation(class.BoardOperation{Kind: class.BoardShowPage, Page: 2})
	if timeout := data.getPageTimeout(firstPage); timeout < 50*time.Second || timeout > 52*time.Second {
		t.Errorf("the timeout of a hidden page of 100 KB is %v, expected 50 to 52 s", timeout)
	}
	if timeout := data.getPageTimeout(secondPage); timeout != minPageTimeout {
		t.Errorf("an empty hidden page's timeout is %v, expected %v", timeout, minPageTimeout)
	}
}

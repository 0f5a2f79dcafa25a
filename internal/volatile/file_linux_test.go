package volatile

import (
	"strings"
	"testing"
)

func TestFileHasTheLastRecordOfItsKey(t *testing.T) {
	key := t.TempDir()
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	openFile := func(key, expected string) *File {
		t.Helper()
		file, err := Open(key)
		if requireSuccess(err); string(file.Load()) != expected {
			t.Errorf("the record is %q, expected %q", file.Load(), expected)
		}
		return file
	}
	file := openFile(key, "")
	file.Save([]byte("a long record"))
	file.Save([]byte("short"))
	if _, err := Open(key); err == nil {
		t.Error("a file that is open was opened again")
	}
	requireSuccess(openFile(key+"other", "").Remove())
	requireSuccess(file.Close())
	file = openFile(key, "short")
	file.Save([]byte(strings.Repeat("x", fileSize)))
	requireSuccess(file.Close())
	file = openFile(key, "")
	file.Save([]byte("removed"))
	requireSuccess(file.Remove())
	requireSuccess(openFile(key, "").Remove())
}

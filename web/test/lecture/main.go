// Command lecture writes a generated recording into a recorder's data directory, for the browser tests.
package main

import (
	"flag"
	"log"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/lecture"
	"zuhra.academy/classroom/internal/link"
)

func main() {
	classID, duration := flag.Uint("class", 0, "ID of the class"), flag.Duration("duration", 2*time.Hour, "length of the recording")
	flag.Parse()
	objects, err := lecture.GenerateObjects(link.ClassRoute{ID: class.ID(*classID)}, *duration)
	for _, directory := range flag.Args() {
		if err == nil {
			err = lecture.WriteObjects(directory, objects)
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}

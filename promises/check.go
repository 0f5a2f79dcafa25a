package main

import (
	"os"

	"zuhra.academy/classroom/promises/history"
	"zuhra.academy/classroom/promises/rules"
)

type checkCommand struct {
	History  string `arg:"" type:"existingfile" help:"Path of the history file."`
	FaultLog string `type:"existingfile" help:"Faults that were injected from outside, as lines of JSON."`
}

func (c *checkCommand) Run() error {
	record, err := history.ReadFile(c.History)
	if err != nil {
		return err
	}
	if c.FaultLog != "" {
		record.Faults, err = history.ReadFaults(c.FaultLog)
		if err != nil {
			return err
		}
	}
	return rules.WriteReport(os.Stdout, record)
}

package replica

import (
	"context"
	"fmt"
	"log/slog"
)

// libraryLogger adapts slog to the logger interfaces of Raft and Pebble. Their informational messages
// are debug output here. Their fatal errors panic, because neither library expects the call to return.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) logLine(level slog.Level, format string, values ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "library message", slog.String("text", fmt.Sprintf(format, values...)))
	}
}

func (l libraryLogger) Debug(...any)                     {}
func (l libraryLogger) Debugf(string, ...any)            {}
func (l libraryLogger) Info(v ...any)                    { l.Infof("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Infof(format string, v ...any)    { l.logLine(slog.LevelDebug, format, v...) }
func (l libraryLogger) Warning(v ...any)                 { l.Warningf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Warningf(format string, v ...any) { l.logLine(slog.LevelWarn, format, v...) }
func (l libraryLogger) Error(v ...any)                   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Errorf(format string, v ...any)   { l.logLine(slog.LevelError, format, v...) }
func (l libraryLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l libraryLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l libraryLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l libraryLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }

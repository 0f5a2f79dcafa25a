// Package stamping places floor control's events on the media timeline, so that no viewer sees a frame before
// an event that precedes it, or hears a student who is not on stage. One holder stamps in each epoch, and clients
// enforce the result. Cores only carry messages, so nothing depends on what they remember.
//
//	floor control --events, head--> Sequencer --head--> Stamper
//	floor control <-----stamps----- Sequencer <-stamps- Stamper
//	                                Sequencer --stamped events, watermark--> Gate
//
// "Stamping rules" in docs/floor.md has the eight rules that the comments name, and model_test.go checks them.
package stamping

# Floor control: flow control

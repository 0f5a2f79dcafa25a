# Shed, then redirect, then queue

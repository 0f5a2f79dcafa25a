# Which board pages were shown

The PDF for students contained every page, including solutions that the teacher never showed. The board's state has only the current page,
so floor control now records the shown pages from the start of the class, and keeps them in `ShownPagesFile` when it archives the class.

The options were compared by reading the code. Only the last was built.

| Option | Result |
|---|---|
| A set in `class.State` | Changes the wire and every snapshot, although no client needs it |
| A bit for each page, in a file | The gateway reads the board and the set separately, so a slide that changes between the reads could leak |
| For each page, the first event that showed its present slide | A gateway that reads the board first can discard later entries |

A slide that is imported onto a page that is not current removes the page from the set. A class that started before disk format 8 has no file,
which means "unknown".

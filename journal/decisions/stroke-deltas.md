# Strokes travel as deltas

**Problem.** A point took five bytes. On a narrow link, a late joiner waited for the shown page (K48), and fast writing displaced the speakers (K55).

**Decision.** Events and pages on their way to viewers have each stroke's points as bit-packed differences, with one width for the coordinates and one for the pressure.
The encoder keeps the absolute form where that is shorter, so every size limit still holds. The page draws on a grid of 4,096 steps, whose unused bits the encoding drops.

| Stroke | Absolute | Deltas |
|---|---|---|
| 120 points of generated loops with a smooth pressure, on the grid (measured in a test) | 601 bytes | 247 |
| 14 points of the reference workload, whose pressure is random (computed) | 71 | 55 |

Varints were rejected without a prototype, because they need three bytes a point at least. Real handwriting was not measured.

**What failed.** The first version changed the encoding everywhere. Released logs then replayed to other bytes, so floor control keeps the absolute form, and so do the teacher's requests.
Tests that filled a link with identical points no longer filled it. They now use points that no delta shortens, and send as many bytes as before.

# Moves did not slow for shelves that were behind

Status: fixed.

**How it showed.** An independent review read that the engine's `Health` had only Pebble's signs. On shelves, moves slowed only once clients had been slowed, and a backlog stood.

**Fix.** `Health.Pressure` is 1 where either layout begins to slow writers, and the pace of moves goes by that. For Pebble it is the same figure as before.

**Test.** `TestHealthShowsThatFoldsAreBehind`.

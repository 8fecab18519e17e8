# A node that works in rounds

The figures for this entry are still being measured.

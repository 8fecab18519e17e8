package hugepage

// Advise covers memory that begins on a page.
func Advise([]byte) {}

package rowcache

// populate does nothing here: pages come at their first touch.
func populate([]byte) {}

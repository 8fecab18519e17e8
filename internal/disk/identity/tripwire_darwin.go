package identity

func uncache(string) error { return nil }

func wasCached(string) bool { return false }

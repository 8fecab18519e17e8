// Package ranges is Drover's vocabulary: IDs, spans, descriptors, and the steps
// by which a descriptor changes. It is pure, and nearly everything imports it.
package ranges

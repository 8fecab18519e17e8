// Package control connects one real node to the control plane. It supplies the goroutines,
// timers and network calls that packages reporter and coordinator leave out. It has two types:
//
//   - The Agent works in the background. It joins the cluster, reports to the coordinator,
//     executes the planner's operations, and keeps the node's range map and member list current.
//     While the node leads the system range, the Agent also runs the coordinator. That node is
//     called "the planner" here, as it is in `drover status`.
//   - The Operator, in the files operator*.go, carries out the commands of api.Cluster. It uses
//     the Agent, and the Agent never uses it.
//
// No read or write of a user range depends on this package's reaching the planner. With the
// system range down, the member list comes from this node's disk and the range map from its
// peers. Only moves, joins and changes of settings wait.
//
// A node must make these calls, in this order:
//
//	a := control.NewAgent(cfg) // Serve a.Handler() and api.Handler(control.NewOperator(a)) from now on.
//	a.Join(ctx, request)       // Only if the disk has no identity yet.
//	a.SetIdentity(identity)    // From now on MemberList and Address answer.
//	a.Run(ctx, host)           // Once the store's loop is running.
//
// The node must also pass every replica.Event to Notify, feed Meters, and let Locate answer
// its clients.
package control

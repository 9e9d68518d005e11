package faults

// With four or six replicas, each on its own machine, promises.md says that these need no operator.
var evenVoters = []episode{
	{"even-power-cut-old", func(s *scene) {
		// What is confirmed after the backup is not on c. Then a dies, and b forgets it.
		s.castNeighbours()
		s.backUp(s.b)
		s.isolate(s.c)
		s.pause(2, 3)
		s.cutPower(s.nodes...)
		s.forget(s.b)
		s.boot(s.without(s.a)...)
		s.paysAgain()
		s.boot(s.a)
	}},
	{"even-dead-and-old", func(s *scene) {
		s.castNeighbours()
		s.backUp(s.b)
		s.pause(1, 2)
		s.kill(s.a, s.b)
		s.forget(s.b)
		s.boot(s.b)
		s.paysAgain()
		s.boot(s.a)
	}},
}

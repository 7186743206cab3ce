package plan

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// describe makes more versions known, with the times of the story's own.
func (s *story) describe(n int, shape Shape) (models []Digest) {
	for i := range n {
		models = append(models, Digest{2, byte(i)})
		s.m.Describe(s.now, models[i], shape, slices.Clone(s.m.version(theModel).times))
	}
	return models
}

func TestProversHoldFortySmallVersions(t *testing.T) {
	s := newStory(t, "a")
	s.describe(40, s.shape)
	s.wait(TickEvery)
	s.expect(len(s.m.Orders("a").Load) == 41, "every version should be loaded")
}

func TestAVersionBeyondWhatFitsIsBusy(t *testing.T) {
	s := newStory(t, "a")
	s.shape.Resident = storyMemory / 4
	models := s.describe(6, s.shape)
	ask := func(models []Digest, d time.Duration) (admitted []Digest) {
		for range d / time.Second {
			for _, model := range models {
				s.m.Want(s.now, model)
			}
			s.wait(time.Second)
		}
		return slices.DeleteFunc(slices.Clone(models), func(model Digest) bool { return s.m.Grant(1).Rooms[model].Free < 1 })
	}
	s.expect(slices.Equal(ask(models, 30*time.Second), models[:4]), "just the four that fit should be admitted")
	s.expect(slices.Equal(ask(models[2:], 30*time.Second), models[2:]), "versions that nobody asks for should make way")
}

func TestAVersionThatFitsNoProverIsRefusedUntried(t *testing.T) {
	s := newStory(t, "a", "b")
	for _, c := range s.shape.Classes {
		c.Nodes[1].Memory = 2 * storyMemory
	}
	s.m.Try(s.now, theModel)
	s.wait(time.Second)
	tried := commands[Tried](s)
	s.expect(len(commands[Open](s)) == 0, "no prover should be given a task that would kill it")
	s.expect(len(tried) == 1 && strings.Contains(tried[0].Failure, "memory"), "the trial should fail, and say why")
}

func TestATrialThatKillsItsProversEnds(t *testing.T) {
	s := newStory(t, "a", "b")
	s.m.Try(s.now, theModel)
	for range 10 {
		s.wait(time.Second)
		for _, a := range s.attempts("") {
			s.m.Leave(s.now, a.prover.name, 0)
		}
	}
	s.expect(len(commands[Tried](s)) == 1 && commands[Tried](s)[0].Failure != "", "the trial should have failed")
}

func TestASecondProverWithTheSameNameIsRefused(t *testing.T) {
	s := newStory(t)
	s.accept(1)
	for range 100 {
		s.m.Hear(s.now, "a", s.offer("a", 1))
		s.m.Hear(s.now, "a", s.offer("a", 2))
		s.wait(TickEvery)
	}
	s.m.Leave(s.now, "a", 2)
	s.only(Left)
	for range Silence / TickEvery / 2 {
		s.m.Hear(s.now, "a", s.offer("a", 3))
		s.wait(TickEvery)
	}
	s.expect(s.m.provers["a"].Session == 3, "a prover that has restarted should soon be heard")
}

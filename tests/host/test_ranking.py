"""A ranking gives what a search through all its items would."""

import random

import pytest

from convoy.host.base.ranking import Ranking


@pytest.mark.parametrize("seed", range(10))
def test_the_first_is_the_earliest_of_the_lowest(seed):
    draw, ranking, ranks = random.Random(seed), Ranking(), {}
    for _ in range(2000):
        item = draw.randrange(1 + 5 * seed)
        ranks.pop(item, None)
        if draw.random() < 0.6:
            ranks[item] = draw.randrange(5)
            ranking.put(item, ranks[item])
        else:
            ranking.discard(item)
        assert (len(ranking), item in ranking) == (len(ranks), item in ranks)
        assert not ranks or ranking.first() == min(ranks.items(), key=lambda each: each[1])

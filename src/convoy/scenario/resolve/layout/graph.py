"""Finding the feedback loops of a coupling graph."""

from collections.abc import Iterable, Sequence


def stages(producers: Sequence[Iterable[int]]) -> list[list[int]]:
    """The strongly connected components, each after all that it reads from, with its nodes in order.

    `producers[n]` holds the nodes that n reads. This is Tarjan's algorithm with a stack of its own, so that
    a long chain meets no recursion limit.
    """
    finished = len(producers) + 1
    lowest = [0] * len(producers)  # 0 until visited, then the earliest visit that the node can reach
    pending: list[int] = []
    components: list[list[int]] = []
    for root in range(len(producers)):
        if lowest[root]:
            continue
        pending.append(root)
        lowest[root] = 1
        path = [(root, 1, iter(producers[root]))]
        while path:
            node, position, edges = path[-1]
            for other in edges:
                if not lowest[other]:
                    pending.append(other)
                    lowest[other] = len(pending)
                    path.append((other, len(pending), iter(producers[other])))
                    break
                lowest[node] = min(lowest[node], lowest[other])
            else:
                path.pop()
                if lowest[node] == position:
                    components.append(sorted(pending[position - 1 :]))
                    del pending[position - 1 :]
                    for member in components[-1]:
                        lowest[member] = finished
                else:
                    parent = path[-1][0]
                    lowest[parent] = min(lowest[parent], lowest[node])
    return components

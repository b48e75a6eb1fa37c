"""A model's programs pay nothing for each of their system calls."""

from host.sandbox.test_trouble_fleet import program
from support.lab import Y

READS = """#include <sys/resource.h>
int main() {
    struct rusage before, after;
    int fd = open("/dev/zero", 0), byte, count = 0;
    getrusage(RUSAGE_SELF, &before);
    for (int i = 0; i < 1000; i++) count += read(fd, &byte, 1L);
    getrusage(RUSAGE_SELF, &after);
    return count != 1000 || after.ru_nvcsw - before.ru_nvcsw >= 1000;
}"""


def test_a_program_is_not_stopped_at_each_read(lab):  # bug 2805
    lab.fmu("m", [Y], step=f'R[2] += !system("{program(lab, READS)}");')
    assert lab.run({"a": "m"}, step=1, stop=3)["a.y"] == [0, 1, 2, 3]

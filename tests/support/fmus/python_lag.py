"""The test lag as a PythonFMU model, which runs in the importer's own interpreter."""

import math

from pythonfmu import Fmi2Causality, Fmi2Slave, Fmi2Variability, Integer, Real


class PythonLag(Fmi2Slave):
    def __init__(self, **keywords):
        super().__init__(**keywords)
        self.u, self.y, self.count, self.gain = 0.0, 0.0, 0, 1.0
        self.register_variable(Real("u", causality=Fmi2Causality.input))
        self.register_variable(Real("y", causality=Fmi2Causality.output))
        self.register_variable(
            Integer("count", causality=Fmi2Causality.output, variability=Fmi2Variability.discrete)
        )
        self.register_variable(
            Real("gain", causality=Fmi2Causality.parameter, variability=Fmi2Variability.tunable)
        )

    def do_step(self, current_time, step_size):
        self.y += step_size * (self.gain * self.u - self.y + math.sin(current_time))
        self.count += 1
        return True

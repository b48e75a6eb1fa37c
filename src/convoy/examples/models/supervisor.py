"""A stand-in model written in Python, which PythonFMU turns into an FMU."""

from typing import Any

from pythonfmu import Fmi2Causality, Fmi2Slave, Real  # type: ignore[import-untyped]

DIAGNOSTICS = 199


class Supervisor(Fmi2Slave):  # type: ignore[misc]
    description = "Lowers the torque as the motor or the pack warms up."

    def __init__(self, **keywords: Any) -> None:
        super().__init__(**keywords)
        self.motor_temperature = self.pack_temperature = 305.0
        self.ceiling = 1.0
        for name in "motor_temperature", "pack_temperature":
            self.register_variable(Real(name, causality=Fmi2Causality.input))
        self.register_variable(Real("ceiling", causality=Fmi2Causality.output))
        for at in range(DIAGNOSTICS):
            getter = lambda share=at / DIAGNOSTICS: self.pack_temperature + share * self.ceiling  # noqa: E731
            self.register_variable(Real(f"diagnostic{at}", causality=Fmi2Causality.output, getter=getter))

    def do_step(self, current_time: float, step_size: float) -> bool:
        warmth = max(self.motor_temperature - 300, 0) / 200 + max(self.pack_temperature - 300, 0) / 100
        self.ceiling += step_size / 2 * (max(1 - warmth, 0.2) - self.ceiling)
        return True

/* An FMU must export every function of its FMI version, even those that its description rules out.
 * They take no notice of their arguments, so they are defined here, away from the FMI prototypes. */
#define RETURNS(value, name) __attribute__((visibility("default"))) long name(void) { return value; }
#define ERROR_STATUS 3

#if FMI_VERSION == 2
#define FAILS(name) RETURNS(ERROR_STATUS, fmi2##name)
FAILS(GetBoolean) FAILS(SetBoolean) FAILS(GetString) FAILS(SetString) FAILS(GetDirectionalDerivative)
FAILS(SetRealInputDerivatives) FAILS(GetRealOutputDerivatives) FAILS(CancelStep) FAILS(GetStatus)
FAILS(GetRealStatus) FAILS(GetIntegerStatus) FAILS(GetBooleanStatus) FAILS(GetStringStatus)
#else
#define FAILS(name) RETURNS(ERROR_STATUS, fmi3##name)
#define NO_VARIABLES(type) FAILS(Get##type) FAILS(Set##type)
RETURNS(0, fmi3InstantiateModelExchange) RETURNS(0, fmi3InstantiateScheduledExecution)
NO_VARIABLES(Float32) NO_VARIABLES(Int8) NO_VARIABLES(UInt8) NO_VARIABLES(Int16) NO_VARIABLES(UInt16)
NO_VARIABLES(UInt32) NO_VARIABLES(Int64) NO_VARIABLES(UInt64) NO_VARIABLES(Boolean) NO_VARIABLES(String)
NO_VARIABLES(Binary) NO_VARIABLES(Clock) NO_VARIABLES(IntervalDecimal) NO_VARIABLES(IntervalFraction)
NO_VARIABLES(ShiftDecimal) NO_VARIABLES(ShiftFraction)
FAILS(EnterEventMode) FAILS(GetNumberOfVariableDependencies) FAILS(GetVariableDependencies)
FAILS(GetDirectionalDerivative) FAILS(GetAdjointDerivative) FAILS(EnterConfigurationMode)
FAILS(ExitConfigurationMode) FAILS(EvaluateDiscreteStates) FAILS(UpdateDiscreteStates)
FAILS(EnterContinuousTimeMode) FAILS(CompletedIntegratorStep) FAILS(SetTime) FAILS(SetContinuousStates)
FAILS(GetContinuousStateDerivatives) FAILS(GetEventIndicators) FAILS(GetContinuousStates)
FAILS(GetNominalsOfContinuousStates) FAILS(GetNumberOfEventIndicators) FAILS(GetNumberOfContinuousStates)
FAILS(EnterStepMode) FAILS(GetOutputDerivatives) FAILS(ActivateModelPartition)
#endif

"""The `convoy` command. `main` lists the commands.

A command parses its options, calls the client or a service, and prints through `base.output`. `main` imports
only the module of the command that was asked for, as large libraries are slow to load. It also turns errors
into exit statuses: 2 for `Refused`, which changed nothing, and 1 for any other `ConvoyError`.

Imports point down this list:

    local     Deployments on this machine: examples, fleets, the demo and fault tests.
    admin     What operators and suppliers type: brokers, hosts, members and deployments.
    customer  What customers type: checking, submitting, following and reading runs.
    base      Shared options, printing, logs and views of runs.
"""

"""The `convoy` command. `main` lists the commands.

Imports point down this list:

    local     Deployments on this machine: examples, fleets, the demo and fault tests.
    admin     What operators and suppliers type: brokers, hosts, members and deployments.
    customer  What customers type: checking, submitting, following and reading runs.
    base      Shared options, printing, logs and views of runs.
"""

"""Answers the requests of customers, operators and joining members.

Every request enters at `dispatch`, which checks who may ask it, and waits until this broker has caught up
with the directory. It then goes to `customers`, `operators` or `tokens`.
"""

import signal
import threading
import time

from convoy.client.base.parallel import in_parallel


def test_a_signal_is_handled_though_it_does_not_wake_the_waiting_thread():
    handled = threading.Event()

    def work():
        time.sleep(0.3)  # by when the main thread waits
        signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
        return handled.wait(60)

    before = signal.signal(signal.SIGUSR1, lambda *_: handled.set())
    try:
        assert in_parallel(lambda first: not first or work(), [True, False]) == [True, True]
    finally:
        signal.signal(signal.SIGUSR1, before)

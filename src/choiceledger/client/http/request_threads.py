"""The threads that send requests, which a process can fork beside.

OpenSSL holds process-wide locks without the GIL, during its calls and when a thread that has used
it exits. A child that is forked meanwhile inherits them locked, and its first handshake never
returns. So these threads never exit, and a fork waits until they are idle.
"""

import os
import queue
import threading
from collections.abc import Callable

# A request that lasts longer waits for its operator, and holds no lock while it waits.
_MAX_FORK_DELAY_SECONDS = 2.0

_Task = Callable[[], None]


class _RequestThreads:
    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._entry_lock = threading.Lock()
        self._condition = threading.Condition()
        self._tasks: queue.SimpleQueue[_Task] = queue.SimpleQueue()
        self._thread_count = self._task_count = 0

    def start_task(self, task: _Task) -> None:
        """Run task, which must not raise, in an idle thread or else in a new one."""
        with self._entry_lock, self._condition:
            if self._task_count >= self._thread_count:
                # A daemon thread, so that an attempt on a paused operator never delays exit.
                threading.Thread(target=self._run_tasks, daemon=True).start()
                self._thread_count += 1
            self._task_count += 1
            self._tasks.put(task)

    def suspend_tasks(self) -> None:
        self._entry_lock.acquire()
        with self._condition:
            self._condition.wait_for(lambda: not self._task_count, _MAX_FORK_DELAY_SECONDS)

    def resume_tasks(self) -> None:
        self._entry_lock.release()

    def _run_tasks(self) -> None:
        while True:
            self._tasks.get()()
            with self._condition:
                self._task_count -= 1
                self._condition.notify_all()


_threads = _RequestThreads()
start_task = _threads.start_task

if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(
        before=_threads.suspend_tasks,
        after_in_parent=_threads.resume_tasks,
        after_in_child=_threads.reset_state,
    )

"""A simulated process: an event loop around a production core that can crash, pause and stall."""

from collections.abc import Callable

from tests.deterministic.disk import PowerLossError
from tests.deterministic.scheduler import Scheduler


class Process:
    """Subclasses create their core in boot(), and drive it in tick() and flush()."""

    def __init__(self, name: str, scheduler: Scheduler) -> None:
        self.name = name
        self.scheduler = scheduler
        self.is_running = False
        self.start_count = 0
        self.interruption_count = 0
        self.clock_offset_ms = 0.0
        self.tick_interval_ms = 20.0
        # The events within this time of the first one share a flush, as in a busy event loop.
        self.flush_delay_ms = 0.0
        self._is_flush_scheduled = False
        self._paused_events: list[tuple] | None = None
        # Until then the process is inside a blocking call, and its later frames have yet to leave.
        self.blocked_until_ms = 0.0
        self._blocked_events: list[tuple] = []

    @property
    def is_active(self) -> bool:
        return self.is_running and self._paused_events is None

    @property
    def now_ms(self) -> float:
        return self.scheduler.now_ms + self.clock_offset_ms

    @property
    def blocked_ms(self) -> float:
        return max(self.blocked_until_ms - self.scheduler.now_ms, 0)

    def boot(self) -> None:
        raise NotImplementedError

    def tick(self) -> None:
        raise NotImplementedError

    def receive_frame(self, sender: "Process", frame: bytes) -> None:
        raise NotImplementedError

    def flush(self) -> None:
        """Runs after each batch of events."""

    def start(self) -> None:
        if not self.is_running:
            self.is_running = True
            self.start_count += 1
            self.boot()
            self.schedule_timer(self.scheduler.random.random() * 10, self._run_tick)

    def crash(self) -> None:
        self.interruption_count += 1
        self.is_running = self._is_flush_scheduled = False
        self._paused_events, self._blocked_events, self.blocked_until_ms = None, [], 0.0

    def block_for(self, duration_ms: float) -> None:
        """Let the running callback take duration_ms longer. Unlike in a pause, P3 still applies."""
        self.blocked_until_ms = max(self.blocked_until_ms, self.scheduler.now_ms) + duration_ms
        self.scheduler.schedule(self.blocked_ms, self._run_blocked_events, self.blocked_until_ms)

    def pause(self) -> None:
        if self.is_active:
            self.interruption_count += 1
            self._paused_events = []

    def resume(self) -> None:
        events, self._paused_events = self._paused_events, None
        for callback, arguments in events or ():
            self._run_callback(callback, *arguments)

    def handle_event(self, callback: Callable, *arguments: object) -> None:
        """Run callback in this process and flush. A stopped process loses the event."""
        self._run_callback(self._run_and_flush, callback, *arguments)

    def schedule_timer(self, delay_ms: float, callback: Callable) -> None:
        """Run callback later, unless this process has stopped by then."""
        self.scheduler.schedule(delay_ms, self._fire_timer, self.start_count, callback)

    def _run_callback(self, callback: Callable, *arguments: object) -> None:
        if self._paused_events is not None:
            self._paused_events.append((callback, arguments))
        elif self.blocked_until_ms:
            self._blocked_events.append((callback, arguments))
        elif self.is_running:
            outer_name, self.scheduler.running_name = self.scheduler.running_name, self.name
            try:
                callback(*arguments)
            except PowerLossError:
                self.crash()
            self.scheduler.running_name = outer_name

    def _run_blocked_events(self, blocked_until_ms: float) -> None:
        """They share one flush, as they would in an event loop."""
        if blocked_until_ms == self.blocked_until_ms:
            events, self._blocked_events, self.blocked_until_ms = self._blocked_events, [], 0.0
            delay_ms, self.flush_delay_ms = self.flush_delay_ms, self.flush_delay_ms or 0.1
            for callback, arguments in events:
                self._run_callback(callback, *arguments)
            self.flush_delay_ms = delay_ms

    def _run_and_flush(self, callback: Callable, *arguments: object) -> None:
        callback(*arguments)
        if not self.flush_delay_ms:
            self.flush()
        elif not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.schedule_timer(self.flush_delay_ms, self._run_delayed_flush)

    def _run_delayed_flush(self) -> None:
        self._is_flush_scheduled = False
        self.flush()

    def _run_tick(self) -> None:
        self.schedule_timer(self.tick_interval_ms, self._run_tick)
        self._run_and_flush(self.tick)

    def _fire_timer(self, start_count: int, callback: Callable) -> None:
        if start_count == self.start_count:
            self._run_callback(callback)

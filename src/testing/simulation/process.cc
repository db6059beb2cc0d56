#include "testing/simulation/process.h"

#include <utility>

#include "base/check.h"
#include "runtime/roster.h"
#include "testing/simulation/network.h"

namespace neroli::simulation {

class Process::TaskTimer final : public Timer {
 public:
  TaskTimer(Process& process, TaskId task_id) : process_(process), task_id_(task_id) {}
  TaskTimer(const TaskTimer&) = delete;
  TaskTimer& operator=(const TaskTimer&) = delete;
  // The callback can own other timers, so it is destroyed only after it has left the map.
  ~TaskTimer() override { const auto task = process_.tasks_.extract(task_id_); }

 private:
  Process& process_;
  TaskId task_id_;
};

// Each work item takes effect atomically, at a random instant while it occupies a thread.
class Process::ThreadPool final : public Executor {
 public:
  ThreadPool(Process& process, std::size_t thread_count)
      : process_(process), thread_count_(thread_count) {}

  void submit_work(std::function<void()> work, std::function<void()> completion) override {
    process_.check_event_thread("submit_work");
    queue_.push_back({std::move(work), std::move(completion)});
    start_queued_work();
  }

  [[nodiscard]] std::size_t get_thread_count() const override { return thread_count_; }

  [[nodiscard]] std::uint64_t get_completed_count() const override { return completed_count_; }

  void block_threads(Duration duration) {
    busy_thread_count_ += thread_count_;
    process_.schedule_task(duration, [this] {
      busy_thread_count_ -= thread_count_;
      start_queued_work();
    });
  }

  void discard_queued_work() { std::exchange(queue_, {}); }

 private:
  struct WorkItem {
    std::function<void()> work;
    std::function<void()> completion;
  };

  void start_queued_work() {
    while (busy_thread_count_ < thread_count_ && !queue_.empty()) {
      ++busy_thread_count_;
      auto item = std::make_shared<WorkItem>(std::move(queue_.front()));
      queue_.pop_front();
      SimulationContext& context = process_.context_;
      const std::uint32_t factor = process_.slowdown_factor_;
      const Duration duration =
          context.options.work_duration.draw_sample(context.random) * factor *
          (this == process_.environment_.compute_executor ? process_.compute_slowdown_factor_ : 1);
      const Duration effect_delay = context.random.draw_duration({}, duration);
      const Duration remainder = duration - effect_delay;
      process_.schedule_work_task(effect_delay, factor, [this, item, remainder, factor] {
        const std::int64_t earlier_bytes = process_.disk_.get_transferred_bytes();
        process_.is_in_background_work_ = true;
        if (item->work) item->work();
        process_.is_in_background_work_ = false;
        const Duration disk_time = process_.context_.options.disk_time_per_byte *
                                   (process_.disk_.get_transferred_bytes() - earlier_bytes);
        process_.schedule_work_task(remainder + disk_time, factor,
                                    [this, item] { finish_work(*item); });
      });
    }
  }

  void finish_work(const WorkItem& item) {
    --busy_thread_count_;
    ++completed_count_;
    start_queued_work();
    if (item.completion) item.completion();
  }

  Process& process_;
  std::size_t thread_count_;
  std::size_t busy_thread_count_ = 0;
  std::uint64_t completed_count_ = 0;
  std::deque<WorkItem> queue_;
};

Process::Process(SimulationContext& context, SimulatedNetwork& network, Disk& disk, NodeId node_id)
    : context_(context),
      network_(network),
      disk_(disk),
      random_(context.random.draw_bits()),
      file_system_(disk.mount_file_system()),
      monotonic_offset_(context.random.draw_duration(0s, 1000h) - context.events.get_time()) {
  const SimulatorOptions& options = context.options;
  const auto create_executor = [this](std::size_t thread_count) {
    return thread_pools_.emplace_back(std::make_unique<ThreadPool>(*this, thread_count)).get();
  };
  environment_.node_id = node_id;
  environment_.boot_id = random_.draw_bits() | 1;
  const auto file = context.configuration_files.find(node_id);
  environment_.configuration =
      file != context.configuration_files.end() ? file->second : context.initial_configuration;
  environment_.roster = std::make_shared<Roster>(environment_.configuration);
  if (node_id >= options.node_count - options.worker_count)
    environment_.worker_address = "worker" + std::to_string(node_id) + ":1";
  environment_.memory_limit_bytes = options.memory_limit_bytes;
  environment_.generate_random = [this] { return random_.draw_bits(); };
  environment_.get_peak_memory_bytes = [] { return std::uint64_t{0}; };
  environment_.clock = this;
  environment_.network = this;
  environment_.compute_executor =
      create_executor(random_.draw_integer(options.min_thread_count, options.max_thread_count));
  environment_.file_executor = create_executor(1);
  environment_.record_executor = create_executor(1);
  environment_.file_system = file_system_.get();
  peer_health_ = std::make_unique<PeerHealth>(environment_);
  environment_.peer_health = peer_health_.get();
}

Process::~Process() = default;

void Process::stop_process() {
  CHECK(context_.current_node != environment_.node_id,
        "node_id={} is stopped inside its own callback; use schedule_action", environment_.node_id);
  is_stopped_ = true;
  const auto discard_callbacks = [this] {
    std::exchange(tasks_, {});
    for (const auto& thread_pool : thread_pools_) thread_pool->discard_queued_work();
    deferred_inputs_.clear();
    message_handlers_ = {};
    disconnect_handlers_.clear();
  };
  discard_callbacks();
  software_.reset();
  discard_callbacks();
}

void Process::resume_process() {
  is_paused_ = false;
  run_deferred_callbacks();
}

bool Process::is_blocked() const {
  return is_paused_ || context_.events.get_time() < busy_end_time_;
}

void Process::schedule_deferred_callbacks() {
  if (is_paused_ || std::exchange(has_deferred_wakeup_, true)) return;
  context_.events.schedule_event(busy_end_time_ - context_.events.get_time(),
                                 [weak_process = weak_from_this()] {
                                   if (const auto process = weak_process.lock()) {
                                     process->has_deferred_wakeup_ = false;
                                     process->run_deferred_callbacks();
                                   }
                                 });
}

void Process::run_deferred_callbacks() {
  // Expired timers and buffered messages race, and the bias differs from pause to pause.
  const double input_probability = context_.random.draw_element(std::array{0.0, 0.5, 1.0});
  while (!deferred_inputs_.empty() || !deferred_tasks_.empty()) {
    if (is_blocked()) return schedule_deferred_callbacks();
    if (deferred_tasks_.empty() ||
        (!deferred_inputs_.empty() && context_.random.draw_boolean(input_probability))) {
      const std::function<void()> input = std::move(deferred_inputs_.front());
      deferred_inputs_.pop_front();
      run_callback(input);
    } else {
      const TaskId task_id = deferred_tasks_.front();
      deferred_tasks_.pop_front();
      run_task(task_id);
    }
  }
}

void Process::block_executor(ExecutorKind kind, Duration duration) {
  thread_pools_.at(static_cast<std::size_t>(kind))->block_threads(duration);
}

void Process::jump_clock(Duration offset) {
  wall_offset_ += offset;
  if (offset <= Duration{}) return;
  monotonic_offset_ += offset;
  for (const auto& [task_id, task] : tasks_) schedule_wakeup(task_id, task.deadline - get_time());
}

void Process::set_slowdown_factor(std::uint32_t factor) {
  slowdown_factor_ = factor;
  for (auto& [task_id, task] : tasks_) shorten_slowed_task(task_id, task);
}

void Process::dispatch_input(std::function<void()> callback) {
  if (is_blocked() || !deferred_inputs_.empty()) {
    deferred_inputs_.push_back(std::move(callback));
    schedule_deferred_callbacks();
  } else {
    run_callback(callback);
  }
}

void Process::deliver_message(NodeId sender, Channel channel, std::string message) {
  dispatch_input([this, sender, channel, message = std::move(message)]() mutable {
    const MessageHandler& handler = message_handlers_.at(static_cast<std::size_t>(channel));
    if (channel == Channel::kSearchData) {
      busy_end_time_ += context_.options.event_time_per_byte * std::ssize(message);
    }
    if (sender != environment_.node_id) contact_handler_(sender);
    if (handler) handler(sender, std::move(message));
  });
}

void Process::run_disconnect_handlers(NodeId peer) {
  for (const DisconnectHandler& handler : std::vector(disconnect_handlers_)) handler(peer);
}

TimePoint Process::get_time() const {
  return TimePoint(context_.events.get_time() + monotonic_offset_);
}

std::chrono::system_clock::time_point Process::get_wall_time() const {
  constexpr std::chrono::sys_days kStartDate = std::chrono::January / 1 / 2030;
  return kStartDate + context_.events.get_time() + wall_offset_;
}

std::unique_ptr<Timer> Process::start_timer(Duration delay, std::function<void()> callback) {
  check_event_thread("start_timer");
  return std::make_unique<TaskTimer>(*this, schedule_task(delay, std::move(callback)));
}

void Process::send_message(NodeId receiver, Channel channel, std::string message) {
  check_event_thread("send_message");
  CHECK(message.size() <= kMaxMessageSize, "message size={} exceeds kMaxMessageSize",
        message.size());
  if (is_stopped_ || receiver >= context_.options.node_count) return;
  network_.send_message({environment_.node_id, receiver, channel, std::move(message)});
}

void Process::connect_peer(NodeId peer) {
  check_event_thread("connect_peer");
  if (!is_stopped_) network_.connect_peer(environment_.node_id, peer);
}

void Process::set_message_handler(Channel channel, MessageHandler handler) {
  message_handlers_.at(static_cast<std::size_t>(channel)) = std::move(handler);
}

void Process::add_disconnect_handler(DisconnectHandler handler) {
  disconnect_handlers_.push_back(std::move(handler));
}

Process::TaskId Process::schedule_task(Duration delay, std::function<void()> callback) {
  const TaskId task_id = next_task_id_++;
  tasks_.emplace_hint(tasks_.end(), task_id, Task{get_time() + delay, std::move(callback)});
  schedule_wakeup(task_id, delay);
  return task_id;
}

void Process::schedule_work_task(Duration delay, std::uint32_t factor,
                                 std::function<void()> callback) {
  const TaskId task_id = schedule_task(delay, std::move(callback));
  if (factor == 1) return;
  Task& task = tasks_.at(task_id);
  task.slowdown_factor = factor;
  shorten_slowed_task(task_id, task);
}

// The task's earlier wakeup then finds no task.
void Process::shorten_slowed_task(TaskId task_id, Task& task) {
  if (task.slowdown_factor <= slowdown_factor_) return;
  const Duration delay = (task.deadline - get_time()) * slowdown_factor_ / task.slowdown_factor;
  task.deadline = get_time() + delay;
  task.slowdown_factor = slowdown_factor_;
  schedule_wakeup(task_id, delay);
}

void Process::schedule_wakeup(TaskId task_id, Duration delay) {
  context_.events.schedule_event(delay, [weak_process = weak_from_this(), task_id] {
    if (const auto process = weak_process.lock()) process->run_task(task_id);
  });
}

void Process::run_task(TaskId task_id) {
  if (is_blocked()) {
    deferred_tasks_.push_back(task_id);
    schedule_deferred_callbacks();
  } else if (const auto task = tasks_.extract(task_id)) {
    run_callback(task.mapped().callback);
  }
}

void Process::run_callback(const std::function<void()>& callback) {
  const auto previous_node = std::exchange(context_.current_node, environment_.node_id);
  busy_end_time_ =
      context_.events.get_time() + context_.options.event_duration.draw_sample(context_.random);
  callback();
  event_thread_time_ += busy_end_time_ - context_.events.get_time();
  context_.current_node = previous_node;
}

void Process::check_event_thread(const char* method_name) const {
  CHECK(!is_in_background_work_, "node_id={} calls {} from background work", environment_.node_id,
        method_name);
}

}  // namespace neroli::simulation

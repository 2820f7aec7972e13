#include "sim/deterministic/field_process.hpp"

#include "detector/detector.hpp"
#include "protocol/target_bitmap.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

/// A node keeps the fragments of an incomplete table for at least this long.
constexpr Duration min_assembly_life = 1500ms;

}  // namespace

void FieldProcess::start_program(DiskContent disk) {
  const TableImage& default_image = world_.provisioned_default->image;
  if (id_.role == Role::detector) {
    node_ = std::make_unique<Detector>(id_, world_.layout, default_image.id, read_clocks());
    return;
  }
  if (disk != DiskContent::intact) {
    files_ = disk == DiskContent::old ? old_files_ : StoredFiles{};
  }
  node_ = std::make_unique<SubstationNode>(
      id_, world_.layout, world_.model.substations[id_.index].zone,
      group_feeders_by_substation(world_.model)[id_.index], default_image, files_, read_clocks());
}

void FieldProcess::stop_program() {
  node_.reset();
  partial_tables_.clear();
  deferred_notices_ = {};
}

void FieldProcess::record_fragment(const TableFragment& fragment) {
  const TableId& id = fragment.manifest.table;
  const TimePoint now = world_.get_time();
  PartialTable& partial = partial_tables_.try_emplace(id, PartialTable{now}).first->second;
  const std::uint64_t earlier_mask = partial.received_leaf_mask;
  partial.received_leaf_mask |= std::uint64_t{1} << fragment.leaf_index;
  if (partial.received_leaf_mask == earlier_mask) {
    return;
  }
  std::uint64_t needed_mask = 0;
  const std::vector<std::uint32_t>& sections = world_.trace.tables.at(id).fragment_sections;
  for (std::size_t leaf = 0; leaf < sections.size(); ++leaf) {
    if (id_.role == Role::detector || sections[leaf] == 0 ||
        sections[leaf] == 1 + world_.model.substations[id_.index].zone) {
      needed_mask |= std::uint64_t{1} << leaf;
    }
  }
  if ((needed_mask & ~earlier_mask) != 0 && (needed_mask & ~partial.received_leaf_mask) == 0) {
    world_.log("{} has version {}", to_string(id_), id.version);
    trace_.tables.push_back({now, id, now - partial.first_received_at < min_assembly_life});
  }
}

void FieldProcess::record_order(const BreakerOrder& order, NodeId sender) {
  // A substation that has missed the event takes its record from the order.
  trace_.received_copies[order.event->id].push_back({world_.get_time(), *order.event, sender});
  if (order.is_exclusion) {
    record_exclusions(order.feeders, order.event->id);
  }
}

void FieldProcess::record_exclusions(std::span<const FeederId> feeders, const EventId& event) {
  for (const FeederId feeder : feeders) {
    if (id_ == NodeId{Role::substation, world_.model.get_feeder_substation(feeder)}) {
      world_.log("{} hears that feeder {} is excluded", to_string(id_), feeder);
      trace_.exclusions.push_back({world_.get_time(), feeder, event});
    }
  }
}

void FieldProcess::handle_message(const ReceivedMessage& message, std::size_t /*plane*/) {
  if (const auto* const fragment = std::get_if<TableFragment>(&message.message)) {
    record_fragment(*fragment);
  }
  if (const auto* const order = std::get_if<BreakerOrder>(&message.message);
      order != nullptr && order->event && get_program_time() <= order->expires_at &&
      get_program_time() >= order->issued_at - 100ms) {
    record_order(*order, message.sender);
  }
  const auto* const notice = std::get_if<EventNotice>(&message.message);
  if (notice != nullptr && notice->exclusions) {
    record_exclusions(decode_target_bitmap(notice->exclusions->feeders), notice->exclusions->event);
  }
  if (notice != nullptr &&
      (node_->is_redundant(*notice, read_monotonic()) ||
       deferred_notices_.try_add(*node_, *notice, read_monotonic(), message))) {
    update_timer();
    return;
  }
  handle_deferred_notices();
  node_->handle_message(message, read_monotonic());
  execute_actions();
}

void FieldProcess::handle_deferred_notices() {
  for (const ReceivedMessage& message : deferred_notices_.take_inputs()) {
    if (!node_->is_redundant(std::get<EventNotice>(message.message), read_monotonic())) {
      node_->handle_message(message, read_monotonic());
    }
  }
}

void FieldProcess::receive_samples(std::vector<PointSample> samples) {
  run_local_input([this, samples = std::move(samples), received_at = world_.get_time()] {
    node_->handle_samples(samples, world_.get_time() - received_at, read_monotonic());
    execute_actions();
  });
}

void FieldProcess::handle_timer() {
  if (read_monotonic() >= deferred_notices_.get_deadline()) {
    handle_deferred_notices();
  }
  node_->handle_timer(read_clocks());
  execute_actions();
}

void FieldProcess::execute_actions() {
  FieldActions& actions = node_->get_actions();
  for (const BreakerCommand& command : actions.commands) {
    world_.plant.execute_command(command);
  }
  for (OutgoingMessage& message : actions.messages) {
    world_.network.send_message(id_, std::move(message));
  }
  for (FileWrite& write : actions.writes) {
    Bytes& file = write.file == StoredFile::journal ? files_.journal : files_.default_table;
    start_write([&file, content = std::move(write.content)] { file = content; },
                [this, kind = write.file](bool is_durable) {
                  node_->handle_write_result(kind, is_durable, read_monotonic());
                  execute_actions();
                });
  }
  for (const AlarmChange& change : actions.alarms) {
    if (change.alarm == FieldAlarm::degraded) {
      world_.log("{} is {}degraded", to_string(id_), change.is_active ? "" : "no longer ");
      trace_.has_degraded_alarm.set_value(world_.get_time(), change.is_active);
    }
  }
  actions.clear();
  update_timer();
}

}  // namespace ras::sim::deterministic

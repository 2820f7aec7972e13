#include "sim/deterministic/field_process.hpp"

#include "field/detector/detector.hpp"
#include "net/goose/relay_mapping.hpp"
#include "net/goose/standard_mapping.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

void FieldProcess::start_program(DiskContent disk) {
  const TableImage& default_image = world_.provisioned_default->image;
  if (disk != DiskContent::intact) {
    files_ = disk == DiskContent::old ? old_files_ : StoredFiles{};
  }
  if (id_.role == Role::detector) {
    node_ = std::make_unique<Detector>(
        id_, world_.layout,
        list_monitored_elements(make_virtual_lan_config(world_.model, id_.index / 2)),
        default_image.id, read_clocks(), files_.journal);
  } else {
    node_ = std::make_unique<SubstationNode>(
        id_, world_.layout, world_.model.substations[id_.index].zone,
        world_.substation_feeders[id_.index], default_image, files_, read_clocks(),
        world_.substation_units[id_.index]);
  }
  node_->defer_table_decoding();
  if (!world_.scenario.has_multicast_throughout()) {
    node_->disable_multicast(world_.scenario.network.get_detector_link_mbit_s());
  }
}

void FieldProcess::stop_program() {
  node_.reset();
  deferred_notices_ = {};
}

void FieldProcess::handle_message(const ReceivedMessage& message, std::size_t /*plane*/) {
  const auto* const notice = std::get_if<EventNotice>(&message.message);
  if (notice != nullptr &&
      (node_->drop_if_redundant(*notice, read_monotonic()) ||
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
    if (!node_->drop_if_redundant(std::get<EventNotice>(message.message), read_monotonic())) {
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

void FieldProcess::receive_relay_message(const RelayMessage& message) {
  std::vector<RelayReading> scaled(message.readings.begin(), message.readings.end());
  for (RelayReading& reading : scaled) {
    if (reading.input == RelayInput::value && reading.value) {
      *reading.value *= get_input_scale();
    }
  }
  run_local_input([this, message, received_at = world_.get_time(), readings = std::move(scaled)] {
    node_->handle_relay_message(
        {readings, message.time_to_live, message.max_change_age, message.change_age},
        world_.get_time() - received_at, read_monotonic());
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
  // A decoded table can complete a delta that refers to it.
  while (!actions.decodings.empty()) {
    for (TableDecoding& decoding : std::exchange(actions.decodings, {})) {
      world_.table_decoder.decode_table(decoding, world_.get_time());
      node_->handle_decoded_table(std::move(decoding), read_monotonic());
    }
  }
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
    record_alarm(field_alarm_names[static_cast<std::size_t>(change.alarm)], change.is_active);
  }
  for (const auto& [event, cause, duration] : actions.waits) {
    world_.add_record("log", {{"node", to_string(id_)},
                              {"event", "trip_wait"},
                              {"event_id", to_string(event)},
                              {"cause", to_string(cause)},
                              {"wait_us", duration / 1us}});
  }
  if (actions.has_become_armed) {
    world_.armed_nodes.insert(id_);
  }
  actions.clear();
  update_timer();
}

}  // namespace ras::sim::deterministic

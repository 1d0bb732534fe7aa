"""What gateways ask of the front process: `foresum.model.messages.service` has the messages."""

# Tables after a loss

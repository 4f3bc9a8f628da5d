// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ArbiterGame} from "../src/ArbiterGame.sol";
import {IDisputeGameFactory} from "../src/OpStack.sol";
import {ExpiringPause} from "./ExpiringPause.sol";

/// @title A test double of AnchorStateRegistry 3.3.0, in which a pause makes no game improper.
/// @dev As there, a new registry retires every earlier game, and a new game type voids no existing game. The finality
/// delay has a setter, as in 5.1.0. That setter and `setAnchorNumber` have no access control.
contract GameRegistry {
    IDisputeGameFactory public immutable disputeGameFactory;
    ExpiringPause private immutable _superchainConfig;
    uint32 public respectedGameType;
    uint64 public retirementTimestamp = uint64(block.timestamp);
    uint256 public disputeGameFinalityDelaySeconds;
    mapping(ArbiterGame game => bool) public disputeGameBlacklist;
    bytes32 public anchorRoot;
    uint256 public anchorNumber;

    error AnchorStateRegistry_InvalidAnchorGame();
    error AnchorStateRegistry_Unauthorized();

    modifier onlyGuardian() {
        require(msg.sender == _superchainConfig.guardian(), AnchorStateRegistry_Unauthorized());
        _;
    }

    constructor(ExpiringPause superchainConfig, IDisputeGameFactory factory, uint32 gameType, uint256 finalityDelay) {
        _superchainConfig = superchainConfig;
        disputeGameFactory = factory;
        respectedGameType = gameType;
        disputeGameFinalityDelaySeconds = finalityDelay;
    }

    function setRespectedGameType(uint32 gameType) external onlyGuardian {
        respectedGameType = gameType;
    }

    function updateRetirementTimestamp() external onlyGuardian {
        retirementTimestamp = uint64(block.timestamp);
    }

    function blacklistDisputeGame(ArbiterGame game) external onlyGuardian {
        disputeGameBlacklist[game] = true;
    }

    function setFinalityDelay(uint256 finalityDelay) external {
        disputeGameFinalityDelaySeconds = finalityDelay;
    }

    /// @notice Stands for an initialization. The anchor of super games has a timestamp as its number.
    function setAnchorNumber(uint256 number) external {
        anchorNumber = number;
    }

    function setAnchorState(ArbiterGame game) external {
        uint256 number = game.l2SequenceNumber();
        require(isGameClaimValid(game) && number > anchorNumber, AnchorStateRegistry_InvalidAnchorGame());
        (anchorRoot, anchorNumber) = (game.rootClaim(), number);
    }

    function isGameClaimValid(ArbiterGame game) public view returns (bool) {
        uint256 resolutionTime = game.resolvedAt();
        return isGameProper(game) && game.wasRespectedGameTypeWhenCreated()
            && game.status() == ArbiterGame.GameStatus.DEFENDER_WINS && resolutionTime != 0
            && block.timestamp > resolutionTime + disputeGameFinalityDelaySeconds;
    }

    function isGameProper(ArbiterGame game) public view returns (bool) {
        (uint32 gameType, bytes32 rootClaim, bytes memory extraData) = game.gameData();
        (address listed,) = disputeGameFactory.games(gameType, rootClaim, extraData);
        return listed == address(game) && game.anchorStateRegistry() == address(this)
            && !disputeGameBlacklist[game] && game.createdAt() > retirementTimestamp;
    }
}
